#pragma once

// Finishing the step of a bridge that is gone. It is worked out again from the messages that are
// left. If that comes to the same, the sources' cursors tell what is still to be sent. If not,
// the sources of events are not live for whatever they had not closed.

#include "adapters/kafka/resume.hpp"
#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// `after` is the progress that the step has led to.
StepResult result_of(const Instrument& instrument, const Config& config, const Yield& yield,
                     const Progress& after);

/// Whether the cursor's step has come to the same as it first did. It may have dealt the same
/// messages to other sources, as after a bank was added.
bool is_repeated(const Config& config, const Resumed& resumed, const StepResult& result);

/// For a step that is not repeated, or is of an earlier era. It leaves in `yield` the orders that
/// can still be given, and moves `after` past all that the step first took. Timing has closed the
/// pulses before `declared`.
void give_up_step(const Step& step, Pulse declared, Yield& yield, Progress& after);

}  // namespace halvard::kafka
