#pragma once

#include <functional>
#include <memory>
#include <string>

#include "log/peers.hpp"

namespace halvard::log {

/// As `Client::survey`.
std::shared_ptr<void> make_survey(Peers& peers, const std::string& stream,
                                  std::function<void(Offset)> on_bound);

}  // namespace halvard::log
