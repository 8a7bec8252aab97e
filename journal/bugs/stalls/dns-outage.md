# A mesh did not heal while DNS was down

Each call to a peer began by looking its name up. So if the name servers failed and the network was then cut, no link came back until they did.

A peer is now called where it last answered, if a lookup fails or takes over half a second. Dropping a slow lookup would pile up threads, and
never find a peer that has moved, so each name has one lookup at a time, whose result a later call takes. A failure is logged once, and is followed by a pause of 1 s.

After a cut of 35 s with DNS down, four validators made their next batch 1.2 s after the repair. The address is not stored, so a validator that restarts
during the outage depends on its peers' calls. The anchor log's name gets no such help.
