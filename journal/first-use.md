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
A thief with the key of the last validator in the genesis [was not noticed](bugs/secrets/last-validators-key-raises-no-alert.md), because that validator calls nobody. It also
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

## A first reading of the docs

Later, an engineer who had not seen the code read the docs, wrote down how the system works, and then checked that
against the code. The main line came through: a submission's path, the receipt's proof, the three steps of agreement,
sitting out, the gate and eras. These did not, and the docs now say them:

| the reader thought | in fact |
|---|---|
| An epoch's votes cannot start before the previous batch, which gives the order. | They go ahead without a favourite. Only the choice of the winner waits. |
| A pick has exactly a quorum of digests, and the favourite sends extra hashes. | It has all that are held at that moment, and the favourite sends whole digests. |
| A receipt that skips the sync leaves out the owner's ack. | The owner's signature on the header is its ack, and is one of the f + 1 valid acks. |
| `sole` is left off when failing over. | Both clients set it then. |
| An empty disk always means a lost one, and a newcomer perhaps must not run `init`. | `init` writes a first position, and every newcomer needs it. |
| The guide's short `validator.toml` will do for systemd. | The service cannot write to the default data folder. |
| A rescued validator packs parcels as usual. | It packs none for `window` + 1 agreements, which is why lanes may never close. |

The reader could not tell what happens when every open epoch has ended (submissions get `busy`), or where a registrar's
key comes from. Three simplifications were false: a validator on a full link still pulls unreachable owners' lanes, a
long tail that a quorum has stored is not acked near the cutoff, and a lane may close 320 ms late and not only 160.

The architecture page used the protocol's words before the protocol explained them, so it now comes last in the README's
order. "Offer" no longer has a second meaning, and the stronger ack has the name that the code gives it.
