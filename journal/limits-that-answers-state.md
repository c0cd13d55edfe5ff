# Four limits, and what the answers say of them

A model listed these as possible wrong answers. Each was looked at again by reading the code and its history, and none was changed.

| limit | what the answer says | why it stays |
| --- | --- | --- |
| A gate shuts after the window that has its reading. | The run's record and the page name those pulses as `unguarded`. Their charge counts too, so rates are right. | Pulses are declared before their readings come. A reduction with a filter on the sensor is exact. |
| A description wrongly says `own_pulse`. | If it states its longest flight, the status, the run's record and the export say that the times contradict it. Otherwise nothing. | A wrapped time is [the same event](bugs/wrapped-flight-times.md) as a short flight. |
| A table of places has a number that was cut short, or a title such as "bank 1 cm". | Nothing. Every form that [can be told](bugs/table-unit-beside-the-headings.md) from a right table is refused. | Refusing every table without units in its headings would close the second case, and refuse right tables that releases take. |
| A histogram that goes by a sensor or motor lacks late events, and windows whose readings came too late. | A run's sum has `late_events`, its curves a note and its scans a column. Its late part is refused. A window that is left out takes its charge with it. | A reduction has them all. |

`test_a_wrapped_time_of_flight_makes_no_false_peak[own_pulse]` shows the second. The third has since been ended: [such a table is refused](bugs/masks-and-tables-as-users-save-them.md).
