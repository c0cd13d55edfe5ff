#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/state/survey.hpp"

namespace halvard::gateway {

using MayWatch = std::function<bool(std::string_view instrument)>;

/// What a caller may see of a survey. Other instruments' processes, streams and figures are left
/// out. A shared process keeps all its problems, but they name none of the other `instruments`.
cluster::Survey watched_part(cluster::Survey survey, std::vector<std::string> instruments,
                             const MayWatch& may_watch);

}  // namespace halvard::gateway
