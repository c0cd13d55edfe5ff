# A motor's rest began again with each leading root

**Found by** Review of changed tests, by a model.

**How it showed** A test waited in vain for a motor's position, though it had been steady for six windows. No count was wrong.

**Cause** Only the leader kept the time at which a rest began, so a new one dated it from the newest reading. The first guess, that a root missed readings when it got many windows at once, was wrong: it looks after every commit.

**Fix** Every root keeps `MotorRests`.

**Cost** None. A root that starts from a checkpoint still dates a rest from that checkpoint's reading, which delays it by two windows at most.

**Test** `test_a_motors_rest_outlasts_a_change_of_the_leading_root`. `chopped` sends every reading again.
