#pragma once

#include "pipeline/retention/retention.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Each has a thread that nothing waits for, since a mount may hang for good.
retention::Retention::CheckFile check_files_in_threads(shell::RealEnv& env);

}  // namespace halvard::cluster
