# What a first use showed

Someone who had not seen Tidemark founded a network, ran it, and wrote a client. Most of what tripped them was a
missing sentence. Three things needed a decision. None of the options that lost was built or measured.

## A second process with a validator's key

It ran for 75 s, and nothing said so. The mesh was safe, since a stolen key is one of the f faulty validators, but the
one person who could act did not know.

- *Wait for a fork.* That is proof, and we had it already. But a thief that takes no submissions never forks.
- *Ask peers for our position now and then.* The thief announces a new incarnation, which they would show. That changes
  recovery, whose proof we did not want to touch for the sake of a warning, and a careful thief announces nothing.
- *Let the peer that is called say so* (chosen). It sees a connection from a new address replace a live one, and closes the
  old one with a code and the new address. A validator that has only moved has left nobody behind to hear that.

The report is not proof, since a faulty peer can send it, so `tidemark status` and the alert say who reported.
Our first version also sent it from the side that calls. That would have accused any validator with two DNS records.
A thief with the key of the last validator in the genesis is not noticed, because that validator calls nobody. It also
hears nothing, unless it can take over the real one's address.

## Compression

The usual middleware keeps a compressor for each reply while the client reads it. That is a few hundred kilobytes that
the [memory budget](read-budget.md) would not know of, for each of up to 20,000 slow readers. So a reply is compressed
whole, on another thread, one at a time, and a reply that finds the compressor taken goes out as it is. Compression then
costs at most one core and one reply's memory, whatever readers do. Streams are not compressed.

## One project's history

It took a request for each epoch, and the stream could not be filtered. A new route with pages would have needed its own
limits. The stream already has a cursor, takes turns at the disk and holds nothing for a slow reader. So it gained
`project` and `to`, and a history is a stream that ends.
