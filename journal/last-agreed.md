# A project's last agreed hash

## The problem

One quiet epoch turned `latest` into no consensus, and one vote of three read like any other result. A reader who wanted
"the last hash with at least k backers" had to walk back through the batches, one request for each.
