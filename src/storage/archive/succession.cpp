#include "storage/archive/succession.hpp"

#include <algorithm>
#include <array>
#include <tuple>

#include "storage/log/archiver_order.hpp"

namespace halvard::archive {

Succession::Succession(const log::Roster& roster, const std::string& stream, Terms terms)
    : planned_(log::planned_archivers(roster, stream).size()),
      rule_(log::archive_rule(roster)),
      terms_(terms),
      seed_(log::spread(stream)) {
  for (const Address& archiver : log::archiver_order(roster, stream)) {
    members_.push_back({archiver, log::archiver_site(roster, archiver),
                        roster.retired_archivers.contains(archiver),
                        roster.resting_archivers.contains(archiver)});
  }
}

std::optional<size_t> Succession::rank_of(const Address& archiver) const {
  const auto found = std::ranges::find(members_, archiver, &Member::address);
  if (found == members_.end()) return std::nullopt;
  return static_cast<size_t>(found - members_.begin());
}

bool Succession::are_safest(size_t one, size_t other) const {
  return site(one) != site(other) && !rule_.weakness(std::array{site(one), site(other)});
}

bool Succession::is_heir(size_t rank) const {
  return terms_.entries() > 0 && rank >= log::kArchiveCopies && rank < log::kLikelyArchivers &&
         !is_retired(rank);
}

std::vector<size_t> Succession::choose(const Able& able) const {
  std::vector<std::pair<size_t, Room>> left(able.begin(), able.end());
  std::erase_if(left, [this](const auto& one) { return is_retired(one.first); });
  std::vector<size_t> chosen;
  std::vector<racks::Site> sites;
  const auto cost = [&](const std::pair<size_t, Room>& one) {
    const auto [rank, room] = one;
    const bool adds_no_word =
        sites.size() == 1 && !rule_.is_enough(std::array{sites.front(), site(rank)});
    // A keeper goes on until it is full, since it takes the stream with no network.
    const bool tight = room == Room::kLittle && rank >= log::kArchiveCopies;
    return std::tuple(adds_no_word, room == Room::kNone, racks::crowding(site(rank), sites), tight);
  };
  while (!left.empty() && chosen.size() <= log::kArchiveCopies) {
    sites.push_back(site(chosen.emplace_back(std::ranges::min(left, {}, cost).first)));
    std::erase_if(left, [&](const auto& one) { return site(one.first).host == sites.back().host; });
  }
  return chosen;
}

}  // namespace halvard::archive
