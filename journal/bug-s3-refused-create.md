# A refused S3 create made later requests fail

`ObjectStoreTest.exactlyOneOfConcurrentCreatesSucceeds` failed against MinIO in two of four runs, with "Connection reset" or "Unexpected end of file from server" after three attempts.

**Cause.** On a raw socket, MinIO answers a conditional `PUT` with status 412 and then closes the connection, without a `Connection: close` header. After a 200 or a 404 it keeps it open.
The JDK pooled those connections, and with seven refused creates at a time, all three attempts of a request could draw dead ones.

**Fix.** A conditional write sends `Connection: close`. That removed all failures in 1,200 small creates, but not with bodies of 200 KB: the server closes during the upload, and the reset discards its status.
So a create that gets no response also looks whether the key exists, and then compares the contents as it does after a 412. More attempts would only have made both failures rarer.

`refusedCreatesFailNoRequest` failed with the first half of the fix alone. With both, the two tests passed 30 of 30 runs at a load average of 110.
