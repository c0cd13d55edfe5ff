#pragma once

#include <string>

namespace halvard::gateway {

/// One sentence for a metric's `# HELP` line. One whose name says it all gets that name in words.
std::string help_for_metric(std::string name);

}  // namespace halvard::gateway
