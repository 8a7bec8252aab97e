# A registrar of several keys

The registrar chooses the voters, so its one key decided every result, in a network that otherwise bears 8 liars. It may now be any k of m keys.

## The format

The registrar is hashed into the genesis and into each handover's header, and those hashes must never change.

| option | verdict |
|---|---|
| A threshold signature (FROST) under one ordinary key | No format changes. But the holders need a key ceremony and two rounds for each signature, a reused nonce leaks a share, and nobody can see from the genesis that there are several holders, or who signed. |
| The hash of the keys in place of the key, with the list in each amendment | Old readers would go on working. But the amendment's form changes instead, and operators would approve a hash that they cannot read. |
| A new field in the genesis and the council | It changes every existing hash, unless it is left out when empty, and a council is not at the end of an amendment's file. |
| **A third tag where the optional key was** | Chosen. `00` and `01` mean what they did, so no stored byte changes. An amendment already had a list of signatures. |

None of the others was built. The cost is that a program which predates the tag cannot follow a network once it uses it. It fails to read the genesis or the
handover, and gives no wrong answer.

At most 32 keys are allowed. Signatures are not part of an amendment's weight, since two copies may have different ones. So a registrar that signs empty
amendments with all 32 keys takes about four times the memory that their weight says, by our count of 96 bytes for each signature.

## The commands

- **A draft is a list of amendments,** since a long file of orders needs several. Each names the hash of the one before, which does not cover signatures. So all are signed in one round.
- **A draft does not carry its orders.** Its author could make those say one thing and the records another. `review` compares the records with the verified registry, whose hash the draft names.
  So signing needs the network, and cannot be done offline.
- **The threshold has no default** with several keys. A default of 1 would be weaker than one key, and of m would let one lost key freeze the registry.
- **Only the committee changes the registrar,** as before. The holders cannot, so k stolen keys cannot lock the others out.

Clients check an amendment by its hash in a final header, and never by its signatures. So the Python and TypeScript clients needed only the new encoding.

The data folders keep the labels `validator 4` and `anchor log 4`, which no release has had yet. The last release refuses both.
