# Crafted submitters could take more memory than the sizing guide provides

**Status:** fixed for one server on a machine.  **Found by:** a review, and then a measurement.

**How it showed.** Each of 18,000 connections to a validator brought one genuine vote, over HTTP/2 without TLS, and then sent frames that were made to hold memory.

| what each sent after its vote | growth, MB | kB for each |
|---|--:|--:|
| nothing | 532 | 30 |
| an unfinished block of headers | 1,233 | 68 |
| that, and cached paths, a full table of headers, a burst of requests and half a body | 1,886 at the peak | 105 |

So 30,000 would take 2 to 3 GB, and more with TLS. The guide gives a validator 2 or 4 GB.

**Cause.** Only the limit on connections bounded submitters' slots, and that was 30,000 on any machine. So was the 1 GiB for their extra slots.

**Fix.** A server takes one connection for each 200 KiB of its machine's or container's memory, and gives extra slots an eighth of that memory at most.
That leaves 10,485 places in 2 GiB and 20,971 in 4, where the guide's crowds need 2,400 and 14,700 with 8 validators down. From 8 GiB on nothing changes.

We did not count each connection more exactly. [Earlier tries](../../serving.md#slots) at that caused three bugs.

**Result.** A validator that was shown 2 GiB grew by at most 661 MB, in four runs with such mixes and 10,400 or 18,000 callers. The unfinished block alone was not run again, and would take about 710.

**Cost.** A small machine holds fewer honest connections than it could, since those take under half as much.

**What is left.** A validator and its gateways on one machine each reckon with all of its memory. Only `tcp_mem` bounds the kernel's share, which reached 313 MB in one run.

**Test.** `crafted_submitters_fit_in_each_machine_of_the_sizing_guide_and_so_does_its_crowd` checks the sum, by the figures above.
