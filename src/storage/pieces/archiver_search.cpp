#include "storage/pieces/archiver_search.hpp"

#include "runtime/durations.hpp"
#include "storage/log/archiver_order.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::pieces {
namespace {

/// The archivers have this long to find each other.
constexpr uint64_t kRoundsBelieved = 12s / kReviewInterval;
constexpr uint64_t kRoundsPerCall = 1s / kReviewInterval;

}  // namespace

std::map<Address, bool> ArchiverSearch::next_round(const log::Roster& roster,
                                                   const std::string& stripe) {
  ++round_;
  std::erase_if(named_, [this](const auto& one) { return round_ - one.second > kRoundsBelieved; });
  const std::vector<Address>& planned = archivers_of(roster, stripe);
  std::map<Address, bool> asked;
  if (planned.empty()) return asked;
  for (const Address& archiver : planned) asked[archiver] = false;
  for (const auto& [archiver, round] : named_) asked[archiver] = false;
  if (round_ - paired_ <= kRoundsBelieved) return asked;
  const std::vector<Address> order = log::archiver_order(roster, stripe);
  if (const size_t others = order.size() - planned.size(); others > 0) {
    const uint64_t calls = (round_ - paired_ - kRoundsBelieved) / kRoundsPerCall;
    asked[order[planned.size() + calls % others]] = true;
  }
  return asked;
}

void ArchiverSearch::hear(const std::vector<Address>& takers) {
  for (const Address& taker : takers) named_[taker] = round_;
  if (takers.size() >= log::kArchiveCopies) paired_ = round_;
}

}  // namespace halvard::pieces
