#pragma once

#include "pipeline/exports/run_files.hpp"
#include "pipeline/retention/retention.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Reads the whole file, and says how it differs from its manifest. Empty if it does not.
std::string difference_from(const catalogue::Manifest& manifest);

/// By its size and its time alone. One that is gone has not.
bool has_changed(const exports::NewestFile& file);

/// Each has a thread that nothing waits for, since a mount may hang for good.
retention::Retention::CheckFile check_files_in_threads(shell::RealEnv& env);

}  // namespace halvard::cluster
