# A validator that restarts does not miss gateways whose URL is not published

**Status:** open.  **Found by:** an independent test of troubled epochs.

**How it showed.** The keys knew only the gateways, and the network published the validators' own URLs. After a power cut only the validators returned. In a later epoch 20 keys reached nobody,
and one voted another hash at a validator's own port. Its hash was published, as "1 of 1". If only the gateways stop, the result is withheld.

**Cause.** A validator keeps only in memory that it had gateways. [After a restart](restart-forgets-dead-gateways.md) it looks for them at its public URL, and here that is its own port.

**What could close it.** Note in the data folder that a gateway has reported, and give the operator a way to say that the gateways are retired. We have not built this.
Until then, publish the gateways' URL as the validator's.

**Test.** `tests/known/run restart-forgets-dead-gateways` is expected to fail. CI does not run it.
