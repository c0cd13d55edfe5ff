#include "serve/gateway/window_readings.hpp"

#include <set>

#include "model/instrument/validate.hpp"
#include "pipeline/windows/watermarks.hpp"
#include "serve/api/describe.hpp"
#include "serve/live/frame_mark.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::gateway {
namespace {

/// A page ends with the entry that takes it to this many.
constexpr size_t kReadingsAtOnce = 16'384;
/// After this long a page ends early, well before its client gives up.
constexpr Duration kReadingPagePatience = 2s;

/// A source's next entry, as one number for the client. Without `entry`, it is the window's first.
struct ReadingCursor {
  SourceIndex source = 0;
  std::optional<Offset> entry;
  bool operator==(const ReadingCursor&) const = default;

  static ReadingCursor from(uint64_t number) {
    const uint64_t place = number / kMaxSources;
    return {static_cast<SourceIndex>(number % kMaxSources),
            place == 0 ? std::nullopt : std::optional(Offset{place - 1})};
  }
  ReadingCursor following() const { return {static_cast<SourceIndex>(source + 1)}; }
  uint64_t number() const { return (entry ? entry->value + 1 : 0) * kMaxSources + source; }
};

class ReadingPage {
 public:
  ReadingPage(Env& env, log::Client& log, const Instrument& instrument, FrameMark mark,
              ReadingCursor from, Ask ask, Respond respond)
      : log_(log),
        ask_(std::move(ask)),
        instrument_(instrument),
        next_(from),
        respond_(std::move(respond)),
        giving_up_(env.after(kReadingPagePatience,
                             [this, from] {
                               if (next_ != from) return finish();
                               answer(error_response(
                                   Status::kUnavailable,
                                   "the log does not give that frame or its readings yet"));
                             })),
        reader_(log.read({.stream = instrument.frame_stream(),
                          .from = Offset{mark.seq - 1},
                          .on_gone = on_gone()},
                         [this, mark](const log::Delivery& entry) { take_frame(mark, entry); })) {}

 private:
  std::function<void(const std::string&)> on_gone() {
    return [this](const std::string& cause) { answer(error_response(Status::kGone, cause)); };
  }

  void take_frame(FrameMark mark, const log::Delivery& entry) {
    std::optional<Commit> commit = decode<Commit>(entry.head);
    if (!commit || !commit->frame || FrameMark::of(entry.offset, commit) != mark) {
      return answer(error_response(Status::kNotFound, "no frame has that mark"));
    }
    frame_ = std::move(*commit->frame);
    if (!ask_) return read_next_source();
    if (frame_.window.run == kNoRun)
      return answer(error_response(Status::kForbidden, Scope::outside_your_runs().what()));
    asking_ =
        ask_({.run = frame_.window.run, .results = ResultsWanted{.only_run = true}},
             [this](const Answer& run) {
               run.run ? read_next_source() : answer(error_response(run.status, run.body.text()));
             });
    const std::unique_ptr<log::Reader> finished = std::move(reader_);
  }

  /// Whether the frame counts readings of the source.
  bool is_in_frame(SourceIndex source) const {
    return instrument_.sources[source].kind == SourceKind::kSensors &&
           std::ranges::count(frame_.incomplete_sources, source) == 0 &&
           !has_closed(frame_.window, source, {}, 0);
  }

  bool has_next() const { return next_.source < instrument_.sources.size(); }

  void read_next_source() {
    while (has_next() && !is_in_frame(next_.source)) next_ = next_.following();
    if (!has_next() || readings_.size() >= kReadingsAtOnce) return finish();
    log::ReadOptions options{.stream = instrument_.stream_of(next_.source),
                             .from = frame_.window.begin,
                             .on_gone = on_gone()};
    if (next_.entry) options.from = *next_.entry;
    reader_ = read_records(log_, std::move(options),
                           [this](Offset offset, const Record& record, const auto& /*parts*/) {
                             take_record(offset, record);
                           });
  }

  void take_record(Offset offset, const Record& record) {
    const PulseRange pulses{frame_.window.begin, frame_.window.end};
    std::ranges::copy_if(record.readings, std::back_inserter(readings_),
                         [pulses](const Reading& one) { return pulses.contains(one.pulse); });
    if (has_closed(frame_.window, next_.source, record.closed, record.signed_off)) {
      next_ = next_.following();
      return read_next_source();
    }
    next_.entry = offset + 1;
    if (readings_.size() >= kReadingsAtOnce) finish();
  }

  void finish() {
    std::set<std::pair<std::string, std::optional<uint64_t>>> others;
    for (const Reading& listed : frame_.readings) {
      if (listed.of_other_sensor) others.emplace(listed.name, listed.generation);
    }
    for (Reading& one : readings_)
      one.of_other_sensor = others.contains({one.name, one.generation});
    answer(json_response({{"readings", describe(frame_.window, readings_)},
                          {"next", has_next() ? Json(next_.number()) : Json()}}));
  }

  void answer(Response response) {
    giving_up_.cancel();
    const Work asked = std::move(asking_);
    const std::unique_ptr<log::Reader> finished = std::move(reader_);
    std::exchange(respond_, {})(std::move(response));
  }

  log::Client& log_;
  /// Empty if the caller sees every frame.
  Ask ask_;
  Work asking_;
  const Instrument& instrument_;
  Frame frame_;
  ReadingCursor next_;
  std::vector<Reading> readings_;
  Respond respond_;
  Pending giving_up_;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace

Work read_window_readings(Env& env, log::Client& log, const Instrument& instrument, const Ask& ask,
                          const Request& request, Respond respond) {
  const Json query = query_as_json(request, {"mark"});
  const Fields fields(query, "the query", {"mark", "from"});
  const std::optional<FrameMark> mark = FrameMark::parse(fields.get("mark", std::string()));
  if (!mark) throw Refusal(Status::kBadRequest, "'mark' must be that of a frame");
  return std::make_shared<ReadingPage>(
      env, log, instrument, *mark, ReadingCursor::from(fields.get<uint64_t>("from", 0)),
      request.scope.is_limited() ? ask : Ask(), std::move(respond));
}

}  // namespace halvard::gateway
