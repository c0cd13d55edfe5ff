#include "storage/archive/start_check.hpp"

#include <fmt/format.h>

#include "model/shares/stripe_names.hpp"

namespace halvard::archive {

StartCheck::StartCheck(Stream& stream)
    : stream_(stream),
      survey_(stream.context.log.survey(pieces::is_stripe(stream.name)
                                            ? std::string(pieces::listing_stream(stream.name))
                                            : stream.name,
                                        [this](Offset bound) { records_ = bound; })) {}

std::optional<Offset> StartCheck::find_end() {
  if (!end_) end_ = stream_.feed->end_by(records_);
  if (end_) survey_.reset();
  return end_;
}

void StartCheck::advance() {
  if (done_ || !find_end()) return;
  const Partners& partners = stream_.partners;
  const Offset kept_from = stream_.feed->kept().value_or(OffsetRange()).begin;
  log::Ranges held = stream_.files.held();
  log::Ranges due{{kept_from, Offset::max()}};
  if (!partners.is_keeper() || !partners.on_duty()) {
    // A keeper that it stood in for may not have heard yet what has left the log.
    if (kept_from > Offset{} && !partners.heard_all()) return;
    held = partners.copies(held).enough();
    due = log::in_either(due, partners.held_by_any());
  }
  done_ = log::without(due, log::in_either(held, {{*end_, Offset::max()}})).empty();
}

std::string StartCheck::awaited() const {
  if (records_ == Offset::max())
    return "It waits for the log nodes, or etcd, to say where that ends.";
  if (!end_) return fmt::format("It has yet to read the log up to entry {}.", records_);
  return fmt::format("It is copying the entries before {}.", *end_);
}

}  // namespace halvard::archive
