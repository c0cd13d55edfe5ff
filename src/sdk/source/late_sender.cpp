#include "sdk/source/late_sender.hpp"

#include <utility>

#include "sdk/source/spool_queue.hpp"

namespace halvard::source {
namespace {

/// They share the stream's writer with live batches.
constexpr size_t kMostLateBatches = 16;
constexpr size_t kMostLateBytes = size_t{4} << 20;

uint64_t origin_of(uint64_t spool, SpoolPlace place) {
  const uint64_t life = checksum(encode(place.life).span(), spool) | 1;
  return (life << 32) | (place.number & UINT32_MAX);
}

}  // namespace

LateSender::LateSender(Env& env, std::vector<Address> ingests, Options options)
    : env_(env),
      options_(std::move(options)),
      client_(make_command_client(env, std::move(ingests))) {}

std::optional<std::string> LateSender::check_era(const AsideRecord& record) const {
  const bool is_known = record.first_era == record.last_era;
  if (options_.era ? record.first_era <= *options_.era && *options_.era <= record.last_era
                   : is_known) {
    return std::nullopt;
  }
  if (is_known) return fmt::format("it is of era {}", record.first_era);
  return fmt::format("{}--era must say which of the eras {} to {} it is of",
                     record.cause == AsideRecord::kShutOut
                         ? "its pulse ID fell back, as when timing's IDs begin again, so "
                         : "",
                     record.first_era, record.last_era);
}

void LateSender::send(const AsideRecord& record, Done done) {
  // Equal events have equal checksums only once sorted, which the spool may have done for one.
  const Batch batch = sorted(record.spooled.batch);
  if (!batch.has_events()) return done("only events can be sent late");
  if (batch.pulse >= kPulseLimit) return done("its pulse ID is wild");
  if (const auto cause = check_era(record)) return done(*cause);
  const Era era = options_.era.value_or(record.first_era);
  const bool is_new = options_.are_new || (record.is_new_in_first_era && era == record.first_era);
  waiting_.push_back({{in_era(era, batch.pulse), batch.blocks, batch.checksum, batch.without_ids,
                       origin_of(options_.spool, record.spooled.place), is_new},
                      std::move(done)});
  proceed();
}

void LateSender::proceed() {
  while (!waiting_.empty() && under_way_.size() < kMostLateBatches &&
         bytes_under_way_ < kMostLateBytes) {
    Errand errand = std::move(waiting_.front());
    waiting_.pop_front();
    if (!silence_.empty()) {
      errand.done(silence_);
      continue;
    }
    bytes_under_way_ += errand.batch.blocks.size();
    under_way_[++last_key_] = std::move(errand);
    give(last_key_);
  }
}

void LateSender::give(uint64_t key) {
  Errand& errand = under_way_.at(key);
  const auto on_reply = [this, key, &errand](const CommandReply& reply) {
    if (reply.error == kStillLooking) {
      errand.step = env_.after(kSpoolInterval, [this, key] { give(key); });
      return;
    }
    if (reply.in_doubt) silence_ = reply.error;
    bytes_under_way_ -= errand.batch.blocks.size();
    under_way_.extract(key).mapped().done(reply.error);
    proceed();
  };
  errand.step = client_->send(
      {.kind = Command::Kind::kSendLate, .name = options_.source, .late = errand.batch}, on_reply);
}

}  // namespace halvard::source
