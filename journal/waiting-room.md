# A window and a waiting room

## The problem

[The gate](gate.md) refused votes that the mesh had time to count.
