#pragma once

#include <functional>
#include <memory>

#include "storage/log/peers.hpp"

namespace halvard::log {

/// As `Client::survey`. It starts from `known`, a view of the stream, and keeps that up to date.
std::shared_ptr<void> make_survey(Peers& peers, View& known, std::function<void(Offset)> on_bound);

}  // namespace halvard::log
