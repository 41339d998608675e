# The Python package sent requests beyond the gateway's limits

Cases: python-send-blocks-at-long-record and python-get-many-fails-on-long-keys, from independent model-run tests.

One string of 500,000 Cyrillic characters made the gateway refuse a whole request, and so did every repetition. The package escaped each of them as six characters,
and assumed a limit of 16 MiB for a record instead of 1,048,576 characters. `get_many` divided its keys only by count, so 10,000 keys of 110 bytes exceeded the body's 1 MiB.

Text is now sent as UTF-8. A record beyond the limit is replaced by a blank line, which uses its sequence number, and is listed as a rejection. One function divides
both records and keys by count and bytes. `get_many` halves a request whose answers the gateway refuses as too large.

Cost: a record slightly above the limit, which the gateway accepted at some positions of a body, is now always rejected. The gateway's own check remains approximate.

Tests: `test_long_record_is_saved_or_rejected_alone` and `test_long_keys_are_split_into_several_requests` in `python/tests`.
