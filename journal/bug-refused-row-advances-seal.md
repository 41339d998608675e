# A refused row advanced the automatic seal

Case: refused-record-advances-seal, from an independent, model-run test.

An invalid row of June sealed January, and valid rows became late. The producer and `produce --max-lateness` took the highest time of
the whole batch, also of rows that were invalid or in conflict.

The producer now counts a row's time when it is acknowledged as saved, which delays the seal by one commit. `produce` cannot wait for
outcomes, because its seals must depend only on the file, so it leaves out the lines that the schema or the attempt's marks refuse.

The tests are `ProducerTest.refusedRowsAdvanceNoSeal` and `RepeatedInputTest.refusedLineAdvancesNoSeal`.
