#include "sdk/source/aside_writer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace halvard::source {

Outcome outcome_of(const AsideRecord& record, const std::string& error) {
  const Batch& batch = record.spooled.batch;
  const std::string cause = record.cause == AsideRecord::kShutOut
                                ? fmt::format("pulse {} is closed", batch.pulse)
                                : "it may be from before timing was restarted";
  return {.fate = error.empty() ? Outcome::kSetAside : Outcome::kRefused,
          .reason = error.empty()
                        ? cause + ", so the spool keeps the batch for `halvard spool send`"
                        : fmt::format("{}, and the spool cannot keep the batch: {}", cause, error),
          .pulse = batch.pulse,
          .events = record.spooled.events()};
}

void AsideWriter::add(AsideRecord record) {
  waiting_bytes_ += weight_of(record.spooled.batch);
  waiting_.push_back(std::move(record));
}

void AsideWriter::proceed() {
  if (is_writing_ || waiting_.empty()) return;
  struct Write {
    std::vector<AsideRecord> records;
    std::string error;
  };
  const auto write = std::make_shared<Write>(Write{std::exchange(waiting_, {})});
  waiting_bytes_ = 0;
  is_writing_ = true;
  const auto perform = [write, disk = disk_, limit = limit_] {
    std::vector<AsideRecord> kept;
    std::ranges::copy_if(write->records, std::back_inserter(kept),
                         [](const AsideRecord& record) { return record.spooled.has_data(); });
    try {
      if (!kept.empty()) disk->set_aside(kept, limit);
    } catch (const Error& failure) {
      write->error = failure.what();
    }
  };
  step_ = env_.offload(perform, [this, write] {
    count(write->records, write->error);
    done_(std::move(write->records), write->error);
    is_writing_ = false;
    on_idle_();
  });
}

void AsideWriter::count(const std::vector<AsideRecord>& records, const std::string& error) {
  for (const AsideRecord& record : records) {
    if (!record.spooled.has_data()) continue;
    const Outcome outcome = outcome_of(record, error);
    (error.empty() ? kept_events_ : unreported_loss_) += outcome.events;
    if (error.empty() && kept_batches_++ == 0) {
      spdlog::warn("{}: {}", disk_->at_opening().identity.source, outcome.reason);
    }
  }
}

void AsideWriter::report_in(Batch& batch) {
  if (batch.left_out == 0) {
    batch.left_out = std::min<uint64_t>(unreported_loss_, UINT32_MAX);
    unreported_loss_ -= batch.left_out;
  }
  if (std::exchange(reported_batches_, kept_batches_) == kept_batches_) return;
  batch.omission =
      fmt::format("its spool set batches aside for `halvard spool send`: {}, with {} events",
                  kept_batches_, kept_events_);
}

}  // namespace halvard::source
