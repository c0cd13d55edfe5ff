# `if_version` missed a planned mask

Filed as `clients/planned-mask-is-overwritten`.

**Found by.** Independent test of the API and the Python client, by a model.

**How it showed.** One user planned a mask. Another read the state before it came into force, and added a
pixel afterwards with `if_version`. The first mask was gone.

**Cause.** The masks' version rose when a change was ordered, and not when it took effect, so one version
stood for two masks.

**Fix.** It rises at both. An edit with `if_version` is also refused if it would follow a planned mask, whose
pixels the state does not show, or come before one that named its own version.

**Cost.** Such an edit must wait for the plan, or leave `if_version` out.

**Test.** `Commands.ThatEditAMaskAreRefusedIfAPlannedOneHasComeIntoForceSince`.
