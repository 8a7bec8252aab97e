# Reports that we have not confirmed

There are none at present.

## Confirmed, and too small for a page

These came from a newcomer's trial of gateways, summaries and the time to compute.

| report | what changed |
|---|---|
| A gateway that is pointed at the anchor log says that it is ready. | It exits, and names the setting. |
| A summary's file with the genesis's hash in `--network` "is for another network". | The error says which hash to give. |
| A summary's hash at an older server gives "no such route". | The error says that the server gives no summary. |
| A fleet calls an epoch "more than one ahead" without saying of what. | It says so. |
| The record of signed votes keeps more than 16 epochs. | The reference was wrong: epochs that have yet to end are kept besides. |
| The guide's `amend propose` fails without `--peers`. | That happens if `[peers]` lacks the proposer's own address. The guide now says so. |
