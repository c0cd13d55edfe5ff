# Tokens that are limited to proposals

**Problem.** A model that played a visitor got a token to steer one instrument. It listed another proposal's title and users, read and reduced its data, stopped its run and replaced the calibration. No token ever expired.

The options below were weighed by reasoning. Only the chosen ones were built.

## Where it is decided

One class, `Scope`, says whether a run is seen or owned. The question was where to ask it, since run numbers enter a request in a dozen ways: a path, `sum=run`, six keys of a recipe, a frame's mark, a range of pulses.

| option | why not |
| --- | --- |
| Each route checks the numbers in its request | Every new key of a recipe would be a new hole, and `sum=window` names no run at all. |
| Filter the answers | Pictures and files are bytes by then. |
| A gateway for each proposal | Each would read all the bins. |
| **Where the data is fetched** | Chosen. All about one run goes through `RunQuery::summary`, every sum of windows through `sum_of_windows`, and every frame through `frames_for`. Handlers get only a way to ask that has the scope in it, and a route that does not claim to keep to the scope is refused. |

Live views are shared by scope, so a proposal's viewers still share each picture. A withheld frame is made once, from a list of the keys to keep, so a key that is added later is blank until someone decides otherwise.

## Commands

A gateway could look at the current run and then pass a stop on, but another run may have begun in between, and a stop without a number means whichever run is there. So the command carries the proposals, and timing's writer decides, in the step that plans it.

Three orders looked harmless and were not. A run queued behind another's counts that one's sample. A start with `at` ends a planned run that has no end yet. A mask that is planned for a later pulse falls in whoever's run is there then.
The ingests also take tokens directly, and would have ignored the limit, so such a token has no rights there.

## Between runs

| rule | what is wrong with it |
| --- | --- |
| Everyone sees everything | The last sample is still in the beam. |
| Whoever had the last run sees everything | They see the next group's alignment. |
| Nobody sees anything | No scan can wait for its temperature. |
| **No counts, and sensors for whoever had the last run** | Chosen. A visitor must start one run before waiting for a sensor. |

Frames are withheld and not left out, since clients take silence for a failed gateway, and `windows` goes by an unbroken series.

## Old programs

Such tokens wait for format level 4. But an old `halvard token` talks to etcd alone, and would write the list back without the fields that it does not know, which would have made every visitor staff.
So a limited token's rights are stored in a new field, and the old one is empty: whatever drops the limits drops the rights.

**Tests.** `tests/e2e/test_proposals.py`, which reads the lists of routes and commands from the source and fails on one that it has no request for, and `web/tests/visitors.test.ts`.

## What an independent test found

It found no way to read another proposal's bins or records. But a visitor could change masks and histograms during their own run while another proposal's was queued behind it, which then counted none of its 11,724 events.
The check had stopped at the first run ahead. Settings hold for all runs to come, so it now looks at all of them.

It also found three smaller holes.

| hole | closed by | not chosen |
| --- | --- | --- |
| A visitor's frames told how many late events of another run came with them. | Such a frame is written anew, with only its own run's. That is rare, so it is not cached. | Blanking `late` would hide the visitor's own losses. |
| A sum by `pulses` in another's run got 404 or 403, by whether the histogram's name existed then. | One place turns every 404 and 403 about past pulses into the same words. The first fix changed only the 404, and its test then told the two apart by their text. | Asking whose the pulses are first needs an index of runs by pulse. As it is, a visitor who misspells a name gets a vaguer message. |
| A visitor could plan a start days ahead, which kept other visitors out until staff cancelled it. | Timing's writer refuses a visitor's start more than 60 s ahead. | Letting others run before a planned run would number runs out of order. |
