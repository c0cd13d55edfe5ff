# Curves' files mislabelled their rows, and the same events counted as independent

An independent test of curves, by a model, saw this once or read it in the code.

| what showed | fix |
| --- | --- |
| Groups 2 and 3 were GSAS banks 1 and 2, so they would have met the wrong instrument parameters. | A bank that is a group has its number. |
| An xye file had 1.5 for group 1. | The centre of a group or a period is its number, in files, in Python and on the page. |
| An ORSO file had data sets without points, and none said which slice it was. | Empty ones are left out, and the others are named. |
| ORSO called an asymmetry `R`. | The format fixes that name, so `physical_quantity` says what it is. |
| NXcanSAS had `Q_indices` as text, and no mask. | They are integers, and cells without a value are masked. `arbitrary` for 1/sr stays, since the format has no such unit. |
| A reduction less the live histogram of the same events was 0 ± 3.2. | Counts are known by their pulses and content, and not by their histogram's id. Sums that overlap only in part get a note, since their covariance is not known. |

Tests: `test_files_say_which_slice_and_which_quantity_they_hold` and `test_the_same_events_under_another_name_have_the_same_error`.
