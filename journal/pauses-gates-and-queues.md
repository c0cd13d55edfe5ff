# Pauses, gates and queues

None of the options below was measured. They were decided by what they would break.

## A hold is a veto that timing's writer records

A pause could have been a bit of the veto mask. But all 32 bits are the timing system's, a mask of 0 would undo the pause, and each change writes all the settings again.
It could also have ended the run's windows, but a run is one range of pulses everywhere. So the run's plan has `held`, and each pulse takes that on, and is vetoed by it.
Folds, recounts and exports needed no change. Only time did: a pulse that the beam vetoes still counts as time, and a held one does not.

## The gate acts late, and says so

An exact gate would make every fold wait for the sensor's stream, so that a dead thermometer stopped every histogram. The timing stream's writer could follow
that stream instead, but readings are placed only when their window closes, so it would be no quicker than the root. The root already has the values in force, with their gaps and ages.

So the rest of a window is counted out of range. The walk that gives a frame its readings names those pulses, and also adds up the means. Both go into the commit,
since a frame lists only so many readings and could not be added up later. A gate begins shut, which costs a pulse or two. Beginning open would count a whole window after each change of temperature.

A sum of many equal doubles, divided, is not that double. The mean is therefore held between the extremes, so that a motor at rest has exactly its position.

## The queue is asked for

A plain start could have queued whenever the run before has a preset. Then two scripts that steer one instrument by mistake would no longer be told.
A queued run's first pulse is not known, so its plan has the era's last ID until its turn. Every rule for planned runs, such as cancelling, then holds for it as it is.
