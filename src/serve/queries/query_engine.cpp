#include "serve/queries/query_engine.hpp"

#include <algorithm>
#include <ranges>

#include "model/instrument/spelling.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/limits.hpp"
#include "serve/api/masks.hpp"
#include "serve/pictures/csv.hpp"
#include "serve/pictures/partly_masked.hpp"
#include "serve/pictures/run_notes.hpp"
#include "serve/pictures/slice_divisors.hpp"
#include "serve/pictures/total_rate.hpp"
#include "serve/pictures/unheeded_doubts.hpp"

namespace halvard::gateway {
namespace {

constexpr Duration kTick = 250ms;
/// How long it paints before it lets the next frame in.
constexpr Duration kPaintingTurn = 1ms;
/// How long a question waits for a root that may be away, if it can be answered without.
constexpr Duration kRootPatience = 1s;
constexpr size_t kMaxSharedBytes = 64 << 20;

uint64_t version_of(std::initializer_list<uint64_t> parts) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(parts.begin());
  return checksum({bytes, parts.size() * sizeof(uint64_t)}) | 1;
}

}  // namespace

QueryEngine::QueryEngine(Env& env, log::Client& log, blobs::Client& blobs,
                         const Instrument& instrument, std::optional<size_t> window_bytes,
                         std::function<void(EngineStatus)> on_status)
    : env_(env),
      instrument_(instrument),
      on_status_(std::move(on_status)),
      with_bins_(window_bytes.has_value()),
      follower_(env, log, blobs, instrument,
                {.on_applied = [this](const Commit& commit,
                                      const CommitBody& body) { on_applied(commit, body); },
                 .on_restored = [this] { sums_.on_restored(); }},
                with_bins_),
      runs_(env, log, instrument, follower_.frame_state(), orders_, [this] { make_all_due(); }),
      binnings_(env, log, instrument, follower_.frame_state(), orders_, [this] { make_all_due(); }),
      sums_(env, log, instrument, follower_, binnings_, window_bytes.value_or(0),
            [this] { make_all_due(); }),
      geometry_(log, instrument, binnings_, [this] { make_all_due(); }),
      tzero_notes_(env, instrument, binnings_, geometry_, [this] { make_all_due(); }),
      shelf_(env, log, instrument.catalogue_stream(), [this] { make_all_due(); }) {
  if (with_bins_) early_.emplace(env, log, instrument, follower_);
  ticking_ = env_.after(0ms, [this] { tick(); });
}

void QueryEngine::on_applied(const Commit& commit, const CommitBody& body) {
  if (early_) early_->advance_soon();
  binnings_.note(commit);
  runs_.note(commit);
  tell_status();
  if (with_bins_) sums_.add(commit, body);
  make_all_due();
}

void QueryEngine::tick() {
  ticking_ = env_.after(kTick, [this] { tick(); });
  sums_.sweep();
  shelf_.sweep();
  scans_.sweep();
  tell_status();
  // Looking at a question again also keeps its sum alive while the instrument is idle.
  make_all_due();
  if (acceptances_.use_count() > 1) curved_at_ = env_.now();
  if (env_.now() - curved_at_ > kLongLinger) {
    acceptances_.reset();
    geometry_.forget_tables();
  }
  if (sums_.sum_bytes() != 0) return;
  cells_ = {};
  pictures_.clear();
}

void QueryEngine::tell_status() {
  const FrameState& frame_state = follower_.frame_state();
  const Settings& settings = binnings_.newest();
  if (!told_settings_ || told_settings_->version != settings.version) {
    told_settings_ = std::make_shared<const Settings>(settings);
  }
  const RunSummary* run = runs_.current();
  on_status_({.seq = frame_state.next.value,
              .published = frame_state.published,
              .open_windows = frame_state.open.size(),
              .missing = frame_state.open.empty() ? std::vector<std::string>()
                                                  : frame_state.open.oldest().missing,
              .run = run != nullptr ? std::optional(*run) : std::nullopt,
              .last_run = runs_.newest(),
              .settings = told_settings_,
              .window_bytes = sums_.window_bytes(),
              .sum_bytes = sums_.sum_bytes(),
              .timing_next = frame_state.timing_next,
              .runs_seq = frame_state.next.value,
              .awaited = run != nullptr ? runs_.awaited_by(*run) : std::vector<std::string>(),
              .no_start = follower_.totals().is_full() ? runs_.explain_crowding() : ""});
}

void QueryEngine::set_orders(Orders orders) {
  orders_ = std::move(orders);
  tell_status();
  make_all_due();
}

std::shared_ptr<void> QueryEngine::ask(Question question, std::function<void(Answer)> done) {
  if (question.view)
    question.view->place_in_era(era_of(std::max(orders_.at, follower_.frame_state().published)));
  const QuestionId id = ++last_id_;
  make_due(id,
           open_[id] = {
               .question = std::move(question), .done = std::move(done), .asked_at = env_.now()});
  return {this, [this, id](void* /*self*/) {
            open_.erase(id);
            leave_queues(id);
          }};
}

void QueryEngine::make_due(QuestionId id, Open& open) {
  if (open.formatting.waiting() || std::exchange(open.due, true)) return;
  (open.question.requested ? due_requests_ : due_views_).push_back(id);
  if (!working_.waiting()) working_ = env_.after(0ms, [this] { work(); });
}

void QueryEngine::make_all_due() {
  for (auto& [id, open] : open_) make_due(id, open);
}

std::optional<QueryEngine::Turn> QueryEngine::take_turn(QuestionId id, const View& view,
                                                        const std::string& lane) {
  std::shared_ptr<void> held = turns_[{lane, view.download}].take(id);
  if (!held) return std::nullopt;
  return Turn{lane, std::move(held)};
}

void QueryEngine::leave_queues(QuestionId id) {
  for (auto& [kind, turns] : turns_) turns.forget(id);
}

void QueryEngine::pass_turns_on() {
  for (const auto& [kind, turns] : turns_) {
    for (const QuestionId id : turns.next()) make_due(id, open_.at(id));
  }
}

void QueryEngine::work() {
  const Instant end = env_.now() + kPaintingTurn;
  // Each turn paints a live view too, so that requests never starve them.
  for (bool view_had_turn = false; env_.now() < end || !view_had_turn;) {
    view_had_turn = view_had_turn || due_requests_.empty() || env_.now() >= end;
    std::deque<QuestionId>& due = view_had_turn ? due_views_ : due_requests_;
    if (due.empty()) break;
    const QuestionId id = due.front();
    due.pop_front();
    const auto found = open_.find(id);
    if (found == open_.end()) continue;
    Open& open = found->second;
    open.due = false;
    // It gets its place back if it still wants a turn.
    leave_queues(id);
    std::optional<Answer> reply;
    try {
      reply = answer(id, open);
    } catch (const Refusal& thrown) {
      const Refusal refusal = open.runs ? open.runs->gate().as_told(thrown) : thrown;
      const Bytes cause = Bytes::copy_of(std::string_view(refusal.what()));
      reply = {.status = refusal.status(), .body = cause, .version = checksum(cause.span()) | 1};
    }
    pass_turns_on();
    if (!reply || reply->version == open.question.known_version) continue;
    reply->seq = follower_.frame_state().next.value;
    open_.extract(found).mapped().done(std::move(*reply));
  }
  if (due_requests_.empty() && due_views_.empty()) return;
  working_ = env_.after(0ms, [this] { work(); });
}

// The newest frame's bins may wait for a root to return, and a finished run does not need them.
bool QueryEngine::awaits_frames(Open& open) {
  const FrameState& frame_state = follower_.frame_state();
  return (frame_state.next.value < open.question.seq ||
          frame_state.number() < open.question.number) &&
         (env_.now() - open.asked_at < kRootPatience || !open.runs->names_finished_run());
}

// Only a finished run is sure to be as it was before the commands that no root has taken up.
bool QueryEngine::awaits_ordered_runs(Open& open) {
  const Question& question = open.question;
  const bool of_runs = !question.view || question.view->span.kind == Span::Kind::kRun;
  if (!of_runs || follower_.frame_state().timing_next >= question.runs_end) return false;
  if (env_.now() - open.asked_at < kRootPatience) return true;
  if (open.runs->names_finished_run()) return false;
  throw Refusal(Status::kUnavailable,
                "a run's start or stop has been ordered, but no root has taken it up yet");
}

std::optional<Answer> QueryEngine::answer(QuestionId id, Open& open) {
  const uint64_t number = follower_.frame_state().number();
  const Question& question = open.question;
  if (!open.runs) open.runs = std::make_unique<RunQuery>(runs_, question);
  if (question.only_owner) {
    std::optional<RunOwner> owner = open.runs->gate().owner_of(question.run.value());
    return owner ? std::optional(Answer{.owner = std::move(owner)}) : std::nullopt;
  }
  if (!question.doubt.empty() && !open.runs->names_finished_run()) {
    throw Refusal(Status::kUnavailable, "{}", question.doubt);
  }
  if (awaits_frames(open) || awaits_ordered_runs(open)) return std::nullopt;
  if (question.results) return answer_with_results(id, open);
  if (!question.view) {
    if (env_.now() - open.asked_at < question.for_finish && !open.runs->names_finished_run())
      return std::nullopt;
    std::optional<Json> json = open.runs->describe();
    if (!json || (question.with_rates && !add_rates(open, *json))) return std::nullopt;
    return Answer{.body = Bytes::copy_of(to_text(*json)), .late_doubts = open.runs->late_doubts()};
  }
  const View& view = *question.view;
  if (view.curve || view.places) {
    view.curve ? answer_with_curve(id, open) : answer_with_places(id, open);
    return std::nullopt;
  }
  if (view.span.kind == Span::Kind::kScan) {
    const std::optional<ScanSoFar> scan = sum_of_scan(open);
    if (!scan) return std::nullopt;
    Summed& summed = scan->sum->summed.value();
    summed.changed = scan->version;
    summed.extent.runs_to_come = scan->runs_to_come;
    return paint(id, open, summed, scan->sum);
  }
  if (view.span.kind == Span::Kind::kRun && !view.region) {
    if (!view.mask && !open.runs->count_late_events()) return std::nullopt;
    const Summed* summed = sum_of_run(view, *open.runs);
    return summed != nullptr ? paint(id, open, *summed) : std::nullopt;
  }
  const HistogramSpec* spec = binnings_.find(view);
  if (spec == nullptr) return std::nullopt;
  if (view.region) {
    const RegionCounts* counts = sums_.of_region(*spec, view);
    if (counts == nullptr) return std::nullopt;
    const uint64_t version = version_of({spec->id, counts->changed()});
    if (question.only_keeps || version == question.known_version) return std::nullopt;
    std::set<RunId> hidden;
    for (const RunId run : question.scope.is_limited() ? counts->runs(view.windows) : hidden) {
      const std::optional<bool> sees = open.runs->gate().sees(run);
      if (!sees) return std::nullopt;
      if (!*sees) hidden.insert(run);
    }
    return Answer{.body = encode_picture(counts->describe(number, view.windows, hidden)),
                  .version = version};
  }
  const Summed* summed = sum_of_windows(*spec, view, *open.runs);
  if (summed == nullptr || (!view.mask && !open.runs->find_doubts(*summed))) return std::nullopt;
  return paint(id, open, *summed);
}

bool QueryEngine::add_rates(Open& open, Json& described) {
  const RunSummary* run = open.runs->summary();
  if (run == nullptr) return false;
  const RunPlan& plan = run->plan;
  const Pulse shown = run->totals_at ? Pulse::max() : follower_.frame_state().published;
  const Summed whole{.bins = DenseBins(),
                     .extent = {.begin = plan.begin,
                                .end = std::min(plan.end.value_or(shown), shown),
                                .exposure = run->exposure}};
  const std::optional<PartlyMasked> masked = find_partly_masked(open, {.download = true}, whole);
  if (masked) described["rates"] = describe_rates(run->counted_with(instrument_), whole, *masked);
  return masked.has_value();
}

std::optional<Answer> QueryEngine::paint(QuestionId id, Open& open, const Summed& summed,
                                         const ScanSum* scan) {
  const View& view = *open.question.view;
  const Extent& extent = summed.extent;
  if (view.mask) return mask_of(open.question, summed, scan);
  const std::optional<PartlyMasked> partly =
      scan != nullptr ? &scan->masked : find_partly_masked(open, view, summed);
  std::optional<TzeroNotes::Notes> notes;
  if (scan != nullptr) notes = scan->notes;
  if (!partly || (!notes && !find_notes(open, summed, notes))) return std::nullopt;
  const std::optional<uint64_t> late_events = open.runs->late_events();
  std::optional<SensorDoubts> doubts;
  if (const KnownDoubts& known = open.runs->doubts(); known.are_all_for(summed))
    doubts = known.unheeded_by(summed);
  const uint64_t version =
      version_of({summed.spec.id, extent.run, summed.changed, extent.complete ? 1U : 0U,
                  *partly != nullptr ? 1U : 0U, late_events.value_or(UINT64_MAX),
                  checksum(encode(doubts).span()),
                  checksum(encode(notes.value_or(TzeroNotes::Notes())).span())});
  if (version == open.question.known_version) return std::nullopt;
  cells_.late_events = late_events;
  cells_.notes = std::move(notes);
  cells_.sensor_doubts = std::move(doubts);
  cells_.mask = one_mask_of(summed, *partly);
  const Instrument& counted_with = instrument_.under(summed.spec.makeup);
  cells_.tiles = plan_tiles(counted_with, view, summed.spec);
  cells_.partly_masked.reset();
  if (*partly != nullptr) {
    cells_.partly_masked = cells_counting(counted_with, summed.spec, cells_.tiles,
                                          counted_partly(counted_with, summed, **partly));
  }
  if (!view.csv && !has_many_divisors(counted_with, summed.spec))
    return Answer{.body = picture_of(view, summed, version), .version = version};
  view.csv ? write_csv(id, open, summed, version) : paint_later(id, open, summed, version);
  return std::nullopt;
}

void QueryEngine::paint_later(QuestionId id, Open& open, const Summed& summed, uint64_t version) {
  const View& view = open.question.view.value();
  const std::optional<Turn> turn = take_turn(id, view, view.download ? "slices" : "live-slices");
  if (!turn) return;
  reduce(summed, cells_);
  answer_later(id, open, version, *turn,
               [instrument = instrument_, copy = summed.copy(), cells = std::exchange(cells_, {}),
                coarse = view.coarse, number = follower_.frame_state().number()] {
                 return Answer{.body = encode_picture(instrument, *copy, cells, coarse, number)};
               });
}

void QueryEngine::write_csv(QuestionId id, Open& open, const Summed& summed, uint64_t version) {
  const View& view = open.question.view.value();
  const std::optional<Turn> turn = take_turn(id, view, "csv");
  if (!turn) return;
  reduce(summed, cells_);
  answer_later(
      id, open, version, *turn,
      [instrument = instrument_.under(summed.spec.makeup), copy = summed.copy(),
       cells = std::exchange(cells_, {}), per = view.csv.value(), span = view.span,
       doubts = open.runs->doubts(), shortfalls = open.runs->shortfalls()] {
        const std::vector<double> divisors = divisors_for(per, instrument, *copy);
        const auto text = std::make_shared<std::string>(encode_csv(
            instrument, copy->spec, cells, divisors, doubts_for(per, instrument, *copy, divisors)));
        const Bytes body(text, {reinterpret_cast<const uint8_t*>(text->data()), text->size()});
        std::vector<std::string> notes =
            notes_from_run(instrument, *copy, span, per.by_monitor, doubts, shortfalls);
        if (cells.notes) notes.insert(notes.end(), cells.notes->begin(), cells.notes->end());
        return Answer{.body = body,
                      .extent = copy->extent.name(cells.late_events > 0U),
                      .notes = std::move(notes)};
      });
}

std::optional<QueryEngine::PartlyMasked> QueryEngine::find_partly_masked(const Open& open,
                                                                         const View& view,
                                                                         const Summed& summed) {
  static const Masked kNone;
  const Extent& extent = summed.extent;
  if (!may_count_partly(summed)) return &kNone;
  // Their list could outweigh such a picture's cells, and the sum's mask tells the same.
  if (!view.download && view.coarse && !summed.spec.axis) return nullptr;
  try {
    if (const Masked* masked = binnings_.masked_in(extent.begin, extent.end)) return masked;
    if (!view.download) return nullptr;
    if (may_await_log(open)) return std::nullopt;
    throw Refusal(Status::kUnavailable, "the log does not give the masks of these pulses");
  } catch (const Refusal&) {
    // Raw counts do not depend on it.
    if (view.csv && (view.csv->by_charge || view.csv->by_monitor)) throw;
  }
  return nullptr;
}

bool QueryEngine::find_notes(const Open& open, const Summed& summed,
                             std::optional<TzeroNotes::Notes>& notes) {
  try {
    notes = tzero_notes_.of(summed);
  } catch (const Refusal&) {
    // Raw counts do not depend on them.
    return true;
  }
  return notes || !open.question.view.value().download || !may_await_log(open);
}

bool QueryEngine::may_await_log(const Open& open) const {
  const bool log_works = !open.question.stale && open.question.doubt.empty();
  return log_works || env_.now() - open.asked_at < kRootPatience;
}

std::optional<Answer> QueryEngine::mask_of(const Question& question, const Summed& summed,
                                           const ScanSum* scan) {
  const auto tell = [this](const Masked& masked, uint64_t version) {
    const Json header{{"seq", follower_.frame_state().number()},
                      {"masked", describe(masked.throughout)},
                      {"partly_masked", describe(masked.partly)}};
    return Answer{.body = encode_picture(header), .version = version};
  };
  if (scan != nullptr) return tell(scan->masked, summed.changed);
  const Extent& extent = summed.extent;
  const Settings* only = &binnings_.newest();
  Settings own{.version = summed.spec.id};
  const Masked* past = nullptr;
  if (summed.order && summed.order->mask) {
    own.mask = *summed.order->mask;
    only = &own;
  } else if (!extent.empty()) {
    past = binnings_.masked_in(extent.begin, extent.end);
    if (past == nullptr) return std::nullopt;
  }
  const uint64_t version =
      past != nullptr
          ? version_of({binnings_.version_at(extent.begin), binnings_.version_at(extent.end - 1),
                        past->partly.empty() ? 0 : extent.exposure.mask})
          : version_of({only->version, only->version});
  if (version == question.known_version) return std::nullopt;
  return tell(
      past != nullptr ? binnings_.while_counting(*past, extent.exposure) : masked_under({only}),
      version);
}

Bytes QueryEngine::picture_of(const View& view, const Summed& summed, uint64_t version) {
  const uint64_t seq = follower_.frame_state().next.value;
  if (std::exchange(pictures_seq_, seq) != seq || picture_bytes_ > kMaxSharedBytes) {
    pictures_.clear();
    picture_bytes_ = 0;
  }
  // The newest run is not known by its span alone: it may change when the catalogue is read.
  Span span = view.span;
  if (span.kind == Span::Kind::kRun) span.number = summed.extent.run;
  // One whose notes are not known yet has the version of one that has none.
  Bytes& picture = pictures_[{cells_.notes ? version : ~version, span, view.coarse, cells_.tiles}];
  if (picture.empty()) {
    reduce(summed, cells_);
    picture =
        encode_picture(instrument_, summed, cells_, view.coarse, follower_.frame_state().number());
    picture_bytes_ += picture.size() + cells_.tiles.size() * sizeof(Tile);
  }
  return picture;
}

const Summed* QueryEngine::sum_of_windows(const HistogramSpec& spec, const View& view,
                                          RunQuery& runs) {
  const Summed* const summed = sums_.of_windows(spec, view.span);
  return summed != nullptr && runs.gate().admits(summed->extent) ? summed : nullptr;
}

const Summed* QueryEngine::sum_of_run(const View& view, RunQuery& runs) {
  const auto is_named = [&view](const auto& one) { return one.spec.name == view.histogram; };
  if (view.span.part == RunPart::kOnTime) {
    const RunSummary* run = runs.summary();
    if (run == nullptr) return nullptr;
    if (!run->totals_at || run->histograms.empty() ||
        std::ranges::any_of(run->histograms, is_named))
      return sums_.of_run(span_in(*run, view), *run);
  }
  const std::optional<RunQuery::BothParts> both = runs.both_parts();
  if (!both) return nullptr;
  for (const Reduction& one : both->reductions) {
    if (!is_named(one) || view.binning.value_or(one.spec.id) != one.spec.id) continue;
    if (one.result_at) return sums_.of_reduction(one, both->run, both->late, view.span.part);
    throw Refusal(Status::kConflict, "the reduction '{}' of run {} {}{}", view.histogram,
                  both->run.plan.id,
                  one.is_pending() ? "is not done yet" : "failed: ", one.failure);
  }
  const HistogramSpan span = span_in(both->run, view);
  if (view.span.part == RunPart::kOnTime) return sums_.of_run(span, both->run);
  return sums_.with_late(span, both->run, both->late, view.span.part);
}

HistogramSpan QueryEngine::span_in(const RunSummary& run, const View& view) {
  // A binning that was ordered during the run is the one meant, though no frame has had it yet.
  const HistogramSpec* ordered = binnings_.not_yet_shown(view);
  const auto is_ordered = [&](const HistogramSpan& span) { return span.spec.id == ordered->id; };
  if (ordered != nullptr && run.plan.end.value_or(Pulse::max()) > orders_.at &&
      std::ranges::none_of(run.histograms, is_ordered)) {
    return {.spec = *ordered, .begin = orders_.at, .end = orders_.at};
  }
  for (const HistogramSpan& span : run.histograms | std::views::reverse) {
    if (span.spec.name == view.histogram && view.binning.value_or(span.spec.id) == span.spec.id) {
      return span;
    }
  }
  if (run.histograms.empty()) {
    // It has had no pulses, so its sum is empty in whichever binning is in force.
    const Pulse begin = run.plan.begin;
    return {.spec = *binnings_.find(view), .begin = begin, .end = begin};
  }
  std::vector<std::string_view> names;
  for (const HistogramSpan& span : run.histograms) {
    if (std::ranges::count(names, span.spec.name) == 0) names.push_back(span.spec.name);
  }
  if (std::ranges::count(names, view.histogram) == 0) {
    throw Refusal(Status::kNotFound, "run {} has no histogram '{}'; {}", run.plan.id,
                  view.histogram, suggest(view.histogram, names));
  }
  throw Refusal(Status::kNotFound, "run {} has no such binning of a histogram '{}'", run.plan.id,
                view.histogram);
}

}  // namespace halvard::gateway
