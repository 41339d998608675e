# Seal keys and batch rows of the wrong type were accepted

Cases: batch-builder-mixes-rows, and a seal with keys of the wrong type, from independent, model-run tests of the clients.

`BatchBuilder.addRow` threw in the middle of a row, so later rows got their neighbours' values, and it cut 19.99 to 19. It now checks
all values first.

`seal` with the key `"7"` for an `int64` field sealed another key. Checking the encoded bytes cannot find that, because a short string
is also a valid integer. A `SealKey` now remembers the types of its values, and the producer compares them with the source's.

A key on the wire gains its types. The tests are `BatchBuilderTest` and `ProducerTest.refusesSealKeysOfOtherTypes`.
