#pragma once

#include "storage/archive/feed.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::archive {

/// The feed of a stripe that its source's records count, and that the roster lacks. A host never
/// forgets a stripe, so those that took its pieces are gone, and only archives can have them.
class UnplannedFeed final : public Feed {
 public:
  /// The references outlive it.
  UnplannedFeed(Env& env, log::Client& log, const std::string& stream, uint32_t stripe)
      : records_(read_records(
            log, {.stream = stream, .from = Pulse::max(), .background = true, .paced = true},
            [this, &env, stripe](Offset /*at*/, const Record& record, const auto& /*parts*/) {
              const Offset end = record.listing.end(stripe);
              if (std::exchange(listed_, end) == end) return;
              settling_ = env.after(kStillFor, [this, end] { kept_ = {end, end}; });
            })) {}

  std::optional<store::OffsetRange> kept() const override { return kept_; }
  std::optional<Offset> end_by(Offset /*records*/) const override {
    return kept_ ? std::optional(kept_->end) : std::nullopt;
  }
  std::unique_ptr<log::Reader> follow(Offset /*from*/,
                                      std::function<void(log::Entry)> /*on_entry*/) override {
    return nullptr;
  }
  Pending fetch(store::OffsetRange /*range*/, log::OnFetched /*done*/) override { return {}; }
  void release(Offset /*end*/) override {}
  bool full() override { return false; }
  bool is_planned() const override { return false; }

 private:
  /// While its count rises, other hosts know the stripe, and this one is about to.
  static constexpr Duration kStillFor = 3s;

  std::optional<Offset> listed_;
  std::optional<store::OffsetRange> kept_;
  Pending settling_;
  std::unique_ptr<log::Reader> records_;
};

}  // namespace halvard::archive
