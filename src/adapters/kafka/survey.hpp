#pragma once

#include <functional>
#include <vector>

#include "adapters/kafka/client.hpp"
#include "adapters/kafka/resume.hpp"

namespace halvard::kafka {

/// What Kafka holds of each of the bridge's partitions, and whether each is still the one that
/// `places` read, by its topic's id and its last message. It asks until the brokers answer, and
/// calls `waiting` each time that they do not, which may throw. With `must_exist`, it throws
/// `Error` for a topic that stays missing.
std::vector<Extent> survey(const Config& config, const std::vector<Place>& places, bool must_exist,
                           const std::function<void()>& waiting);

}  // namespace halvard::kafka
