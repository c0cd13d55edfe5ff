# Which sensor a reading is of

## The problem

A name can pass from one sensor to another: by a removal and an addition, a move, or a new unit. Readings had only names and pulses.
While timing stands, readings from both sides of an edit have one pulse, so we compared the wall clocks of the ingests that saved the reading and the order.
That rule was written four times: in the assembler, in the frame state, in the search of old edits and in the export. It had a dozen files in `bugs/`, and two wrong answers were left.
A clock that was set back kept 300 K in force as 300 mK, and a reading that was sent ahead of a planned removal passed to the next sensor of its name.

## The decision

Ingest settles the question once, before it saves the reading, and stores the sensor's generation and unit in it (`name_sensor`). Every reader only compares two numbers (`is_of`).
An export needs no history to label such a reading. The clock rule is left in one function, `ended_in_release`, which applies only to readings without a generation.
It cannot go, since a release may have saved readings whose windows are first published after the upgrade.

### How ingest knows of an edit in time

An ingest's description trails the timing stream. A program that calls `add_sensor` and at once sends a reading must not get the old generation.

| option | cost | verdict |
| --- | --- | --- |
| Ask the log afresh for each batch of readings. | The ask must wait for any timing entry that is being committed, which is just the one that closes the window. So two synced writes come in a row on the way to every frame that has a reading. With over three log nodes it also needs etcd or every node. | Not built. It taxes every frame for an edit a day. |
| Bind generations at connection. | None. | Wrong for programs that add a sensor and send in one life. |
| Answer an edit only once each stream of sensors has recorded it. | One more commit for the edit, and nothing for a reading. | Chosen (`CommandErrand`). The mark is in the stream's state, so it outlasts a takeover. |

The first row is reasoning from the code, and was not measured.

### A wrong guess: the generation as the description's version

The first form took the version at which the sensor began. An old test then failed: it plans two changes of unit, and sends readings for later pulses ahead of timing, as a replay does.
They were saved under the first unit. A planned change does not know its version, since another may come in between. So a generation is now the number of the order, and the timing
stream restates its settings with the sensors as planned (`Record::planned_sensors`) whenever a change of the description is planned.

### What is left to a duration

A reading that waited in the library may be from either side of an edit, and only its program knows which. It goes to the earlier sensor unless it states the later one's unit,
so it is listed, marked and not in force. "Waited" is by the source's steady clock, and means over 200 ms. With no such floor, a reading that is sent a millisecond after the edit's answer
would seem older than the moment at which its ingest learnt of the edit.

Two bounds keep this from touching readings that merely waited through an outage. The stream's state has the version at its last prompt batch, and the ingest knows since when it has known its sensors.
With only the second, every restart of an ingest would have cast doubt on every sensor that was ever edited.

## Tests

`tests/e2e/test_sensor_changes.py` and `test_removed_sensors.py`, `test_a_reading_from_before_a_new_unit_is_not_in_force_though_the_clock_went_back`, and `tests/ingest/reading_sensors_test.cpp`.
