#include "serve/gateway/sensor_logs.hpp"

#include "formats/batch.hpp"
#include "formats/frame_commit.hpp"
#include "model/instrument/validate.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kLogReadingsAtOnce = 16'000;
/// A page ends after this long, so that it comes within a client's first try.
constexpr Duration kLogPageTime = 300ms;

/// A cursor is `kMaxSources` times the next entry, plus its source. Entry 0 is the source's first
/// of these pulses.
class LogPage {
 public:
  LogPage(Env& env, log::Client& log, const Instrument& instrument, PulseRange pulses,
          uint64_t cursor, Respond respond)
      : env_(env),
        log_(log),
        instrument_(instrument),
        pulses_(pulses),
        source_(static_cast<SourceIndex>(cursor % kMaxSources)),
        next_{cursor / kMaxSources},
        respond_(std::move(respond)),
        step_(env.after({}, [this, cursor] { cursor == 0 ? read_opening() : read_source(); })) {}

 private:
  std::function<void(const std::string&)> on_gone() {
    return [this](const std::string& cause) { answer(error_response(Status::kGone, cause)); };
  }

  void read_opening() {
    end_ = Offset::max();
    survey_ = log_.survey(instrument_.frame_stream(), [this](Offset end) {
      if (next_ >= (end_ = end)) refuse_for_now();
    });
    reader_ = log_.read(
        {.stream = instrument_.frame_stream(), .from = pulses_.begin, .on_gone = on_gone()},
        std::bind_front(&LogPage::take_frame, this));
  }

  void take_frame(const log::Delivery& entry) {
    next_ = entry.offset + 1;
    const std::optional<Commit> commit = decode<Commit>(entry.head);
    if (commit && commit->frame && commit->frame->is_last()) {
      const Window& window = commit->frame->window;
      if (PulseRange{window.begin, window.end}.contains(pulses_.begin))
        return open_with(*commit->frame);
    }
    if (next_ >= end_) refuse_for_now();
  }

  void open_with(const Frame& frame) {
    for (const Reading& reading : frame.in_force) list(reading);
    if (!frame.window.pulses.empty()) {
      const PulseInfo& first = frame.window.pulses.front();
      page_["start"] = {{"pulse", id_of(first.pulse)}, {"time_ns", first.time_ns}};
    }
    next_ = {};
    read_source();
  }

  void refuse_for_now() {
    answer(error_response(Status::kUnavailable,
                          "the first of these pulses has no complete frame yet"));
  }

  void read_source() {
    while (source_ < instrument_.sources.size() &&
           instrument_.sources[source_].kind != SourceKind::kSensors) {
      ++source_;
    }
    if (source_ >= instrument_.sources.size()) return answer(json_response(page_));
    log::ReadOptions options{
        .stream = instrument_.stream_of(source_), .from = pulses_.begin, .on_gone = on_gone()};
    if (next_ > Offset{}) options.from = next_;
    end_ = Offset::max();
    survey_ = log_.survey(options.stream, [this](Offset end) {
      if (next_ >= (end_ = end)) end_source();
    });
    reader_ = read_records(
        log_, std::move(options),
        [this](Offset at, const Record& record, const auto& /*body*/) { take(at, record); });
  }

  void take(Offset at, const Record& record) {
    for (const Reading& reading : record.readings) {
      if (pulses_.contains(reading.pulse)) list(reading);
    }
    next_ = at + 1;
    if (record.closed >= pulses_.end || next_ >= end_) return end_source();
    if (page_["readings"].size() < kLogReadingsAtOnce && env_.now() < due_) return;
    page_["next"] = next_.value * kMaxSources + source_;
    answer(json_response(page_));
  }

  void list(const Reading& reading) {
    const bool has_value = reading.valid && reading.placement != Placing::kUnplaced;
    const bool of_this_era = era_of(reading.pulse) == era_of(pulses_.begin);
    page_["readings"].push_back({{"pulse", id_of(of_this_era ? reading.pulse : pulses_.begin)},
                                 {"name", reading.name},
                                 {"value", has_value ? Json(reading.value) : Json()},
                                 {"time_ns", reading.time_ns != 0 ? Json(reading.time_ns) : Json()},
                                 {"unit", reading.unit ? Json(*reading.unit) : Json()}});
  }

  void end_source() {
    ++source_;
    next_ = {};
    then([this] { read_source(); });
  }

  void answer(Response response) {
    then([respond = respond_, response = std::move(response)] { respond(response); });
  }

  void then(std::function<void()> next) {
    step_ = env_.after({}, std::move(next));
    const auto finished = std::pair(std::move(reader_), std::move(survey_));
  }

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  PulseRange pulses_;
  SourceIndex source_;
  Offset next_;
  Offset end_;
  Respond respond_;
  Instant due_ = env_.now() + kLogPageTime;
  Json page_{{"readings", Json::array()}, {"next", nullptr}};
  std::unique_ptr<log::Reader> reader_;
  std::shared_ptr<void> survey_;
  Pending step_;
};

/// Only frames tell where a sensor had lost its value. A cursor is the next entry of their stream,
/// or 0 for the first of these pulses.
class GapPage {
 public:
  GapPage(Env& env, log::Client& log, const Instrument& instrument, PulseRange pulses,
          uint64_t cursor, Respond respond)
      : env_(env), pulses_(pulses), next_{cursor}, respond_(std::move(respond)) {
    log::ReadOptions options{.stream = instrument.frame_stream(),
                             .from = pulses.begin,
                             .on_gone = [this](const std::string& cause) {
                               answer(error_response(Status::kGone, cause));
                             }};
    if (cursor > 0) options.from = next_;
    survey_ = log.survey(options.stream, [this](Offset end) {
      if (next_ >= (end_ = end)) finish(nullptr);
    });
    reader_ = log.read(std::move(options), std::bind_front(&GapPage::take, this));
  }

 private:
  void take(const log::Delivery& entry) {
    next_ = entry.offset + 1;
    const std::optional<Commit> commit = decode<Commit>(entry.head);
    if (commit && commit->frame && !commit->provisional) {
      const Frame& frame = *commit->frame;
      for (const auto& [name, gaps] : frame.sensor_gaps) {
        for (const PulseRange& gap : gaps) {
          const PulseRange part{std::max(gap.begin, pulses_.begin), std::min(gap.end, pulses_.end)};
          if (part.begin < part.end) add_range(gaps_[name], part);
        }
      }
      if (frame.is_last() && frame.window.end >= pulses_.end) return finish(nullptr);
    }
    if (next_ >= end_) return finish(nullptr);
    if (env_.now() >= due_) finish(next_.value);
  }

  void finish(Json next) {
    Json listed = Json::array();
    for (const auto& [name, gaps] : gaps_) {
      for (const PulseRange& gap : gaps) {
        listed.push_back({{"sensor", name},
                          {"first_pulse", id_of(gap.begin)},
                          {"last_pulse", id_of(gap.end - 1)}});
      }
    }
    answer(json_response({{"sensor_gaps", std::move(listed)}, {"next", std::move(next)}}));
  }

  void answer(Response response) {
    answering_ =
        env_.after({}, [respond = respond_, response = std::move(response)] { respond(response); });
    const auto finished = std::pair(std::move(reader_), std::move(survey_));
  }

  Env& env_;
  PulseRange pulses_;
  Offset next_;
  Offset end_ = Offset::max();
  Respond respond_;
  Instant due_ = env_.now() + kLogPageTime;
  std::map<std::string, PulseRanges> gaps_;
  std::unique_ptr<log::Reader> reader_;
  std::shared_ptr<void> survey_;
  Pending answering_;
};

}  // namespace

Work read_sensor_logs(Env& env, log::Client& log, const Instrument& instrument, const Ask& ask,
                      const Request& request, Respond respond) {
  const Json query = query_as_json(request, {});
  const Fields fields(query, "the query",
                      {"era", "first_pulse", "last_pulse", "from", "gaps", "run"});
  const auto era = fields.get<Era>("era");
  const Pulse first{fields.get<uint64_t>("first_pulse")};
  const Pulse last{fields.get<uint64_t>("last_pulse")};
  if (era > kLastEra || first > last || last >= kPulseLimit)
    throw Refusal(Status::kBadRequest, "these are no pulses of an era");
  const PulseRange pulses{in_era(era, first), in_era(era, last) + 1};
  const auto cursor = fields.get<uint64_t>("from", 0);
  const auto read = [&env, &log, &instrument, pulses, cursor, respond,
                     gaps = fields.get("gaps", false)]() -> Work {
    if (gaps) return std::make_shared<GapPage>(env, log, instrument, pulses, cursor, respond);
    return std::make_shared<LogPage>(env, log, instrument, pulses, cursor, respond);
  };
  if (!request.scope.is_limited()) return read();
  const auto run = fields.maybe<RunId>("run");
  if (!run)
    throw Refusal(Status::kForbidden, "a token with proposals must name these pulses' 'run'");
  const auto steps = std::make_shared<std::array<Work, 2>>();
  const auto check = [&reading = steps->back(), pulses, read, respond](const Answer& found) {
    if (!found.run) return respond(error_response(found.status, found.body.text()));
    const PulseRange& own = found.run->reach.pulses;
    if (pulses.begin < own.begin || pulses.end > own.end)
      return respond(error_response(Status::kForbidden, Scope::outside_your_runs().what()));
    reading = read();
  };
  steps->front() = ask({.run = run, .results = ResultsWanted{.only_run = true}}, check);
  return steps;
}

}  // namespace halvard::gateway
