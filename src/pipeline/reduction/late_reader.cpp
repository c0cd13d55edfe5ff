#include "pipeline/reduction/late_reader.hpp"

namespace halvard::reduction {

LateReader::LateReader(Env& env, log::Client& log, log::ReadOptions options, LateSource late,
                       OnRecord on_record, std::function<void()> on_end)
    : env_(env),
      log_(log),
      options_(std::move(options)),
      late_(std::move(late)),
      on_record_(std::move(on_record)),
      on_end_(std::move(on_end)) {
  options_.on_gap = [this](const log::Gap& gap) { go_on(gap.end); };
  go_on(late_.begin);
}

void LateReader::set_paused(bool paused) {
  paused_ = paused;
  if (reader_) reader_->set_paused(paused);
}

void LateReader::go_on(std::optional<Offset> from) {
  if (from) late_.begin = std::max(late_.begin, *from);
  going_on_ = env_.after({}, [this, from] {
    if (late_.came_in.empty() || late_.begin >= late_.end) return std::exchange(on_end_, {})();
    options_.from = late_.begin;
    if (!from) options_.from = late_.came_in.front().begin;
    reader_ = read_records(log_, options_, std::bind_front(&LateReader::take, this));
    reader_->set_paused(paused_);
  });
  reader_.reset();
}

void LateReader::take(Offset offset, Record record, std::vector<Bytes> body) {
  if (offset < late_.begin) return;
  late_.begin = offset + 1;
  const bool passed = std::erase_if(late_.came_in, [&](const PulseRange& watermarks) {
                        return watermarks.end <= record.closed;
                      }) > 0;
  if (record.gaps.late > 0 && offset < late_.end)
    on_record_(offset, std::move(record), std::move(body));
  if (passed || late_.begin >= late_.end) go_on(std::nullopt);
}

}  // namespace halvard::reduction
