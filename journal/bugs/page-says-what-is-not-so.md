# Eight things that the page said, and that were not so

**Found by** A trial of the page in Chromium, by a model. Every count was exact. What was wrong was a label, a reason or a promise.

| what showed | cause | fix |
| --- | --- | --- |
| `10,894` masked pixels 10 and 894. | Only a leading zero, as in `10,001`, was taken for a thousands separator. | Any word that could be one id or range is refused, here and on the command line. `100-199,300-399` has only one reading, and passes. |
| One bank's curve stood under another's name while no gateway answered. | A picture was kept unless one of four listed fields changed. | The list now names the fields that may change, so a new field is safe by default. |
| A copied address gave an older view. | Chromium ignores `replaceState` past 200 calls in 10 s. Playwright turns that limit off. | At most eight writes a second, and always the last. The tests now keep the limit on. |
| Paused mergers were reported as four workers. | Frames name workers, and the gateway looked for causes only while no frames came. | It also looks while frames stay partial, and asks the mergers. |
| A stop was given up after 69 s, though the dialog promised to send it. | The wait for its ticket had a download's patience. | It waits for as long as the page is open. A stop names its run, so it cannot hit a later one. |
| Two different CSV files had one name. | The name lacked the bank. | It has it. |
| A backfill was dropped when its run ended. | Its box left the form. | The box stays, and the dialog says that the run has ended. |
| "The mask has been changed", when the vetoes had. | The two share a version. | The refusal names both. Separate versions would break programs that give `mask_version` for either. |

**Tests** In `web/tests/outages.test.ts`, `views.test.ts` and `control.test.ts`.

## A rate for pixels that were masked part of the time

Downloads had learnt to give no rate for such a pixel, but live pictures did not list them, so the page's spectrum, map and
read-out still divided by the whole charge. Live pictures were left out because finding the pixels sorts every version of the
mask. That result is now kept for each pair of first and last version. A live picture does not wait for old masks: it says
that they are not known, the page then shows no rate, and a new picture follows once they are. The test is in `changes.test.ts`.
