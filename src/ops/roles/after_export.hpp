#pragma once

#include "pipeline/exports/hand_overs.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Runs the operator's command with no shell, and with the run's record on its input. If it
/// `stores`, the file is first read again, since its success then stands in for that file. `env`
/// and `instrument` outlive the result.
exports::HandOvers::Start run_after_export(shell::RealEnv& env, const Instrument& instrument,
                                           std::vector<std::string> command, bool stores);

}  // namespace halvard::cluster
