#pragma once

#include "cluster/state/survey.hpp"

namespace halvard::cluster {

/// Adds a problem to each of several hosts whose nodes answer, but are late for their parents.
void name_slow_hosts(Survey& survey);

}  // namespace halvard::cluster
