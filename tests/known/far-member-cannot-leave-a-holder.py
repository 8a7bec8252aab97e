"""Shows far members of a crowd losing votes that were sent 10 s early, and a minority's hash being published.

Their round trips take 600 ms. Their validator, one of four, freezes behind a proxy that goes on answering pings.
Five clients of another validator vote for a second hash. With --control the round trips take 100 ms.
"""

from rigs.far_members import play
from rigs.small_mesh import judge

judge(lambda: play(sent_ms=1500))
