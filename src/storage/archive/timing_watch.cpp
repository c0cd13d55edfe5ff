#include "storage/archive/timing_watch.hpp"

#include "formats/source_record.hpp"

namespace halvard::archive {

TimingWatch::TimingWatch(log::Client& log, const Instrument& instrument, int64_t lacked_ns,
                         std::function<void()> on_gone_on)
    : log_(log),
      timing_(instrument.stream_of(kTimingSource)),
      lacked_ns_(lacked_ns),
      on_gone_on_(std::move(on_gone_on)),
      survey_(log.survey(timing_, [this](Offset end) { read_from_last(end); })) {}

void TimingWatch::read_from_last(Offset end) {
  const Offset last = end == Offset{} ? end : end - 1;
  reader_ = log_.read({.stream = timing_, .from = last, .background = true},
                      [this, end](const log::Delivery& entry) {
                        const bool is_newer =
                            lacked_ns_ != 0 && received_ns_of(entry.head) > lacked_ns_;
                        if (entry.offset < end && !is_newer) return;
                        const std::function<void()> tell = std::move(on_gone_on_);
                        survey_.reset();
                        reader_.reset();
                        tell();
                      });
}

int64_t received_ns_of(const Bytes& head) {
  return decode<Record>(head).value_or(Record()).received_ns;
}

}  // namespace halvard::archive
