# Runs expired early while the emptiest host was away

**Found by.** An independent test of storage and the operator's tools, by a model.

**How it showed.** 84% of all archives were free, with `keep_free_percent = 82`. A nearly empty host was stopped for 9 s, and a run was deleted.

**Cause.** The room was added up over any majority of the archivers.

**Fix.** An archive that does not answer counts as empty. If its size was never heard, no shortage is assumed. But runs still go if those that answer have less than 10% free, since a dead host must not let them fill up.

Keeping its last figures was rejected. They would not fall with a deletion, so too many runs would go.

**Test.** `Policy.AnArchiveThatDoesNotAnswerMayHaveTheRoom`.
