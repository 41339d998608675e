# A consumer that continued from a Python table's cursor skipped records

Case: python-table-cursor-skips-records, from an independent model-run test: 13 of 835 continuations skipped records.

Python exposed only the top-level cursor of a batch lookup, which was the newest position that any client of the gateway had seen.

`Answer.cursor` is now the answer's own position. If all answers share one cursor, as for one key, the top-level cursor is that too. Answers of
several shards have no common position, so the manual reserves that cursor for later lookups. `Answer.cursor` is no part of an answer's equality, so existing comparisons hold.

The test is `test_consumer_continues_from_the_cursor_of_an_answer` in `python/tests/test_lookups.py`. It does not force the race with another client.
