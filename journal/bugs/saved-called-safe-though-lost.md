# Gateways called saved data safe whatever was lost

**Found by.** It was suspected in an earlier independent check, by a model, and confirmed by reading.

**How it showed.** It was not seen on a cluster. The explanations of a silent timing source, of lost log nodes
and of a held source said "What was saved is safe" with no condition.

**Cause.** A gateway cannot know that, and only its other explanations said so.

**Fix.** All of them name the exception, and where to look.

**Cost.** None.

**Test.** Every case of `tests/gateway/stall_test.cpp`.
