# A root that died while it applied a silence limit left no line in the history

**Found by.** Reading the code, when [the limit](../silence-limit.md) was written.

**How it showed.** It was never seen. The sensor's gap would be there, with no `close_source` to explain it.

**Cause.** The root gave two orders, to two streams, and only its memory joined them.

**Fix.** The source's stream keeps each suspension in its state. Whichever ingest writes that stream adds the line, under the order's own id so that it comes once, and then forgets it. The root gives one order.

**Cost.** One more entry, and one lasting answer, for each suspension. If that ingest dies in between, the line comes when the stream is next written, as when the source returns.

**Test.** `ASuspension.IsInTheHistoryOnceThoughEveryoneWhoKnewOfItDies`.
