"""Each signature that the manual shows for a source is one that a program can call."""

import inspect
import re

import halvard
from harness.program import ROOT


def test_the_documented_arguments_of_a_source_may_be_given_in_their_order():
    manual = (
        (ROOT / "docs/reference/sources.md").read_text().split("## Python")[1].split("\n## ")[0]
    )
    calls = re.findall(r"`(?:halvard\.)?(\w+)\((\w[^`]*)\)`", manual)
    assert {"Source", "send_pulse", "send_events"} <= {name for name, _ in calls}
    for name, arguments in calls:
        call = halvard.Source.__init__ if name == "Source" else getattr(halvard.Source, name)
        in_order = arguments.split(", *")[0]
        names = ["self", *(argument.split("=")[0] for argument in in_order.split(", "))]
        assert inspect.signature(call).bind(*names).arguments == {one: one for one in names}
