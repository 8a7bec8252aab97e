# The load generator: independent submitters on one machine

## The problem

Real submitters have machines of their own. Ours share a process, and we saw the load run 7 s behind its
schedule, so that a run measured the load as much as the mesh. Submitters shared three things: a thread that
signed, a thread that sent, and connections that hold back any request past 1,024 unanswered ones. The report hid
the damage, too. It left those who got no receipt out of the waits, and a total hid a collapse and its recovery.
