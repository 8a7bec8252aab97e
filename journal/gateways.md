# Gateways

## The problem

A process may open 20,000 files on the machines that we measure on. With 400,000 lone clients and 8 of 25 validators down, each survivor has 23,500 connections.
A proxy such as nginx holds connections, but passes on every request singly, and makes all clients look like one to the validator. An operator also had no way to keep its validator's API private.

## What we chose

A gateway is `http`'s server with `api`'s routes for submissions, over an `Intake` that asks a validator. The client's merging became a general `Gatherer`, which now also merges reads and outcomes.

### The validator knows nothing of gateways

A validator is fair to addresses and connections, and a gateway is one address.

| option | why not |
|---|---|
| The gateway names each client's address in a header | The validator must then trust it, and needs a list of trusted addresses. Merged requests have no one address. |
| The validator exempts listed addresses from its limits | A broken gateway could then stop it. |
| **The gateway applies the same limits itself, and sends only what earns credit** | Chosen. It needs no setting and no code at the validator. |

A validator gives a connection credit for each new vote, and takes it away for each wasted one. So the gateway has one connection for votes that it has proved new, and another for the rest.
It never cancels a request on either, since a cancelled one counts as waste, and any client could cause that by hanging up.

### When a gateway may say `bad_signature`

A client believes a refusal from f + 1 validators, and their gateways could all have the same stale registry. A validator also takes a repeat under a key that has since been replaced.
So a gateway refuses a signature only if the submitter has only ever had one key, and it has seen the header that fixes the registry of the epoch in question. It leaves every other refusal to the validator.

### Replays

Keeping every receipt for its replays would take about 25 MB an epoch for 16,000 clients, nearly all of it never used. So the first repeat goes to the validator, and its receipt is kept.

### Reads

Passing a reply on piece by piece was the first plan. But HTTP/2 replies share a window, so three slow readers would stall everyone. With a connection for each stream, a slow reader would hold 2 MB that nobody is charged for.
So replies are read whole, and a stream is made at the gateway from reads of single batches.

A request that joined one already under way could be told of an older batch than the validator would name. So equal reads join the *next* request, which costs at most 20 ms.

### No light start

A gateway loads every key, since it checks signatures. Fetching keys as clients come would make 16,000 requests in the first wave, when the validator can least afford them.
Checking none would put every forgery on the connection that all clients need.
