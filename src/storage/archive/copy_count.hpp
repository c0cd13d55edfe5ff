#pragma once

#include <array>
#include <map>

#include "base/planted.hpp"
#include "model/racks/rack_rule.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::archive {

/// Applies the rule for racks to each of a stream's entries.
class CopyCount {
 public:
  explicit CopyCount(racks::Rule rule = racks::Rule()) : rule_(rule) {}

  void add(racks::Site site, const log::Ranges& held) {
    if (!held.empty()) held_[site] = log::in_either(held_[site], held);
  }

  /// What the log may give up.
  log::Ranges enough() const {
    if (planted(Bug::kArchivedInOneRack)) return on_two_hosts();
    return held_by_a_pair([this](const auto& pair) { return rule_.is_enough(pair); });
  }
  /// What is as safe as two copies can be in this cluster.
  log::Ranges safest() const {
    return held_by_a_pair([this](const auto& pair) { return !rule_.weakness(pair); });
  }
  log::Ranges on_two_hosts() const {
    return held_by_a_pair([](const auto& /*pair*/) { return true; });
  }

 private:
  log::Ranges held_by_a_pair(const auto& counts) const {
    log::Ranges found;
    for (auto one = held_.begin(); one != held_.end(); ++one) {
      for (auto other = std::next(one); other != held_.end(); ++other) {
        if (!counts(std::array{one->first, other->first})) continue;
        found = log::in_either(found, log::in_both(one->second, other->second));
      }
    }
    return found;
  }

  racks::Rule rule_;
  std::map<racks::Site, log::Ranges> held_;
};

}  // namespace halvard::archive
