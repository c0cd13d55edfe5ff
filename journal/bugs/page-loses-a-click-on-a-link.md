# The page sometimes ignored a click on a link

A model found this by repeating the page's test of scans on a busy machine. In 1 of 21 runs, a click on **Runs** left the page on the live view.

A browser changes the address at once, and tells the page in a later task. In that test a new run begins just then, and the page writes the newest run into the address. That overwrote the link, so the page then read its own old view.
Only the page's delayed writes looked for a link that had been followed meanwhile.

Every write now holds back if the address is not as the page left it. The first suspect was the new field for the newest scan, but that cannot hide the panel.
The failed run left no record of the address, so the cause is inferred. A test that sets up this order of events failed in the same way every time before the fix.

Test: "a link is followed though the view changes before the page hears of it", in `reducing.test.ts`.
