#pragma once

#include "cluster/state/survey.hpp"

namespace halvard::cluster {

/// Adds a problem to each of several hosts whose nodes answer, but are late for their parents, and
/// to each whose `Vitals` are far worse than most others'.
void name_slow_hosts(Survey& survey);

}  // namespace halvard::cluster
