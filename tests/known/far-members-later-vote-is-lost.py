"""The same as far-member-cannot-leave-a-holder, with votes that are sent 6 s before the cutoff."""

from rigs.far_members import play
from rigs.small_mesh import judge

judge(lambda: play(sent_ms=6000))
