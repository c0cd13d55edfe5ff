#include "pipeline/ingest/stream/late_gate.hpp"

#include <algorithm>
#include <utility>

#include "pipeline/ingest/orders/command_client.hpp"

namespace halvard::ingest {
namespace {

/// A survey follows the stream for this many entries after its last use.
constexpr uint64_t kSurveyEntries = 20'000;

}  // namespace

std::string LateGate::admit(const LateBatch& late) {
  const auto without_saving = [this](std::string_view cause) {
    composer_.probe();
    return std::string(cause);
  };
  const Pulse id{id_of(late.pulse)};
  // The present life has no say, so the batch is held against a stream that is empty.
  Admission verdict = judge(instrument_, source_, {},
                            {.pulse = id,
                             .blocks = late.blocks,
                             .checksum = late.checksum,
                             .without_ids = late.without_ids});
  if (!verdict.refusal.empty()) return without_saving(verdict.refusal);
  if (verdict.index.events == 0) return without_saving("it has no events");
  const StreamState& state = composer_.state();
  if (late.pulse >= in_era(state.era, state.closed)) {
    return without_saving("its pulse has not been closed by this source in that era");
  }

  used_at_ = composer_.next();
  if (!survey_ || late.pulse < survey_->from) {
    survey_ = Survey{.from = late.pulse, .until = composer_.late_end()};
    read();
  }
  if (survey_->next < std::max(survey_->until, composer_.late_parcels_end()) ||
      survey_->closed <= late.pulse) {
    return without_saving(kStillLooking);
  }
  if (survey_->origins[late.pulse].contains(late.origin)) return without_saving("");
  if (const std::string cause = check_repeat(late); !cause.empty()) return without_saving(cause);
  survey_->origins[late.pulse][late.origin] = late.checksum;
  composer_.save_late(late, std::move(verdict.index));
  return "";
}

std::string LateGate::check_repeat(const LateBatch& late) const {
  if (late.is_new) return "";
  if (contains(survey_->held, late.pulse)) return std::string(kMayRepeat);
  for (const auto& [origin, checksum] : survey_->origins.at(late.pulse)) {
    const bool is_another_lifes = (origin ^ late.origin) >> 32 != 0;
    if (is_another_lifes || checksum.value_or(late.checksum) == late.checksum)
      return std::string(kMayRepeat);
  }
  if (!contains(survey_->unknown, late.pulse)) return "";
  return "the records that would tell what its pulse holds are deleted or lost";
}

void LateGate::read() {
  log::ReadOptions options{.stream = instrument_.stream_of(source_),
                           .from = survey_->from,
                           .lazy = true,
                           .background = true};
  if (survey_->next) {
    options.from = *survey_->next;
    options.on_gap = [this](const log::Gap& gap) { note_gap(gap); };
  } else {
    // Only a reader from an offset is told how far a gap goes.
    options.on_gone = [this](const std::string& /*sentence*/) {
      survey_->next = survey_->next.value_or(Offset{});
      read();
    };
  }
  reader_ = log_.read(options, [this](const log::Delivery& entry) { note(entry); });
}

void LateGate::note(const log::Delivery& entry) {
  if (entry.offset > used_at_ + kSurveyEntries) {
    survey_.reset();
    return reader_.reset();
  }
  survey_->next = entry.offset + 1;
  const std::optional<Record> record = decode<Record>(entry.head);
  if (!record) return add_range(survey_->unknown, {survey_->from, Pulse::max()});
  survey_->closed = record->closed;
  if (record->pulse < survey_->from || record->unplaced) return;
  if (record->origin != 0) {
    survey_->origins[record->pulse][record->origin] = record->origin_checksum;
  } else if (record->events > 0 || record->gaps.late > 0) {
    add_range(survey_->held, {record->pulse, record->pulse + 1});
  }
}

/// A deletion spares the late events of the pulses that it keeps. A loss spares nothing.
void LateGate::note_gap(const log::Gap& gap) {
  add_range(survey_->unknown, gap.deleted ? PulseRange{survey_->closed, gap.reach}
                                          : PulseRange{survey_->from, Pulse::max()});
  survey_->next = gap.end;
  read();
}

}  // namespace halvard::ingest
