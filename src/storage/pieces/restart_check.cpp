#include "storage/pieces/restart_check.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/planted.hpp"
#include "formats/source_messages.hpp"
#include "model/shares/stripe_names.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::pieces {

RestartCheck::RestartCheck(Env& env, const log::Roster& roster) : roster_(roster) {
  for (const auto& [name, layout] : roster.layouts) {
    if (std::ranges::count(layout.hosts, env.address()) == 0) continue;
    if (!log_) log_ = log::make_client(env, roster);
    Unconfirmed& stream = streams_[name];
    stream.survey = log_->survey(name, [&stream](Offset bound) { stream.records = bound; });
    for (uint32_t stripe = 0; stripe < layout.stripes.size(); ++stripe) {
      stream.stripes[stripe_stream(name, stripe)];
    }
  }
}

void RestartCheck::hear_source(const std::string& stream, Mark last) {
  const auto found = streams_.find(stream);
  if (found != streams_.end() && last.life > found->second.told.life) found->second.told = last;
}

void RestartCheck::hear_archiver(const Address& archiver, const std::string& stripe, Mark settled,
                                 const Progress& progress) {
  const auto found = streams_.find(listing_stream(stripe));
  if (found == streams_.end()) return;
  Unconfirmed& stream = found->second;
  if (!stream.last) {
    if (progress.records < stream.records && !planted(Bug::kLaggingArchiverTrusted)) return;
    stream.survey.reset();
    // No source runs further ahead, so one that cannot reach this log node need not say.
    stream.last = settled;
    if (!settled.ends_life()) stream.last->sequence += source::kMaxFlightParcels;
  }
  if (stream.told.life == stream.last->life ||
      (planted(Bug::kReplacedSourceTrusted) && stream.told.life != 0)) {
    stream.last = std::min(*stream.last, stream.told);
  }
  const auto left = stream.stripes.find(stripe);
  if (left == stream.stripes.end() || progress.secured < *stream.last) return;
  left->second.insert(archiver);
  if (left->second.size() >= log::kArchiveCopies) stream.stripes.erase(left);
  if (stream.stripes.empty()) streams_.erase(found);
  if (streams_.empty()) log_.reset();
}

std::vector<std::string> RestartCheck::stripes() const {
  std::vector<std::string> all;
  for (const auto& [name, stream] : streams_) {
    for (const auto& [stripe, confirmed_by] : stream.stripes) all.push_back(stripe);
  }
  return all;
}

void RestartCheck::forget_removed_streams() {
  std::erase_if(streams_, [this](const auto& item) { return !takes_pieces(roster_, item.first); });
}

void RestartCheck::add_to(Report& report) const {
  report.metrics["pieces_unconfirmed_streams"] = static_cast<double>(streams_.size());
  if (streams_.empty()) return;
  report.problems.push_back(fmt::format(
      "Since it started, recent events of {} may have only one copy, until two archives have them. "
      "If such a source is gone for good, use `halvard source close`.",
      fmt::join(streams_ | std::views::keys, ", ")));
}

}  // namespace halvard::pieces
