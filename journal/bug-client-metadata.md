# Clients got too much metadata, and no addresses

Cases: `producer-reads-foreign-seal-keys`, `added-workers-hide-records`, `clients-never-learn-added-nodes`. Found by independent, model-run tests of the clients, the logs and the operator's tools.

## How it showed

A producer's credential read the sealed keys of every source. Running clients and gateways never reached added nodes, and consumers omitted their shards without an error.

## Cause

Nodes served the consumers' scope of the metadata to any role. Only nodes passed registered addresses to their network.

## Fix

A producer's credential gets only the nodes and the deployment. A client that follows the metadata takes the addresses from it. Any client whose dial
fails asks the leader for that node. Following the metadata after a failed dial was rejected: one dead node would subscribe every producer for good.

## Cost

While a client keeps dialing a dead node, it makes one small call every 2 s.

## Test

`UntrustedClientTest.servesAProducerNoRecordsOfLogs`, `AddedNodeTest`
