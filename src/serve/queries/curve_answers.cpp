#include "serve/api/results.hpp"
#include "serve/curves/curve_files.hpp"
#include "serve/curves/curve_maker.hpp"
#include "serve/curves/gather.hpp"
#include "serve/curves/places.hpp"
#include "serve/queries/query_engine.hpp"

namespace halvard::gateway {

RunQuery& QueryEngine::run_of(Open& open, const View& view) {
  OtherRun& run = open.other_runs[view.span.number];
  if (!run.query) {
    run.question = open.question;
    run.question.view = view;
    run.query.emplace(runs_, run.question);
  }
  return *run.query;
}

const Summed* QueryEngine::sum_for(Open& open, const View& view) {
  curved_at_ = env_.now();
  if (view.span.kind != Span::Kind::kRun) {
    const HistogramSpec* const spec = binnings_.find(view);
    const Summed* const summed =
        spec != nullptr ? sum_of_windows(*spec, view, *open.runs) : nullptr;
    if (summed == nullptr || !open.question.view.value().curve) return summed;
    return open.runs->find_doubts(*summed) ? summed : nullptr;
  }
  RunQuery& run = run_of(open, view);
  if (open.question.view.value().curve && !run.count_late_events()) return nullptr;
  return sum_of_run(view, run);
}

void QueryEngine::answer_with_curve(QuestionId id, Open& open) {
  const View& view = open.question.view.value();
  PublishedArrays arrays;
  for (const auto& [choice, array] : {std::pair(&view.curve->factor, &arrays.factor),
                                      std::pair(&view.curve->resolution, &arrays.resolution)}) {
    if (!*choice) continue;
    *array = array_for(open, **choice);
    if (!*array) return;
  }
  StackedScan scan;
  if (view.span.kind == Span::Kind::kScan) {
    const std::optional<ScanSoFar> so_far = sum_of_scan(open);
    if (!so_far) return;
    scan = {so_far->sum->stack, so_far->runs_to_come, so_far->version};
  }
  // Those that need solid angles can take many seconds, so they hold up no other kind.
  const char* const quick = view.download ? "curves" : "live-curves";
  const std::optional<Turn> turn =
      take_turn(id, view, view.curve->incident.empty() ? quick : kSolidAnglesLane);
  if (!turn) return;
  std::map<RunId, RunUse> used;
  const auto count_late = [&](const View& of_run) {
    RunQuery& runs = of_run.span.kind == Span::Kind::kRun ? run_of(open, of_run) : *open.runs;
    if (of_run.span != view.span) {
      const RunSummary* const run = runs.summary();
      used[of_run.span.number] = {.is_partial = run == nullptr || !run->totals_at,
                                  .late_events = runs.late_events().value_or(0)};
    }
    return LateNews{runs.late_events(), runs.doubts(), runs.shortfalls()};
  };
  std::optional<Ingredients> all =
      gather(instrument_, view, std::bind_front(&QueryEngine::sum_for, this, std::ref(open)),
             count_late, geometry_, open.question.known_version ^ arrays.version(), scan);
  if (!all) return;
  // A result that is published of the curve is stamped with these.
  std::optional<uint64_t> late_events;
  if (view.span.kind == Span::Kind::kRun) late_events = run_of(open, view).late_events();
  if (scan.stack) late_events = open.runs->late_events();
  if (!acceptances_) acceptances_ = std::make_shared<Acceptances>(instrument_);
  const auto shared = std::make_shared<Ingredients>(std::move(*all));
  answer_later(
      id, open, shared->version ^ arrays.version(), *turn,
      [shared, arrays, late_events, used, acceptances = acceptances_, coarse = view.coarse,
       counted = view.download ? turn->held : nullptr, number = follower_.frame_state().number()] {
        finish_gathering(acceptances->instrument(), *shared);
        const auto curve =
            std::make_shared<Curve>(make_curve(acceptances->instrument(), *shared,
                                               std::ref(*acceptances), acceptances->pixel_notes()));
        Json& uses = curve->origin["used"] = Json::array();
        for (const auto& [run, use] : used) uses.push_back(describe(StatedUse{run, {}, use}));
        arrays.apply_to(*curve);
        if (late_events) curve->origin["late_events"] = *late_events;
        Answer answer{.body = encode_curve(*curve, coarse, number)};
        if (counted) answer.curve = {curve.get(), [curve, counted](const Curve* /*own*/) {}};
        return answer;
      });
}

void QueryEngine::answer_with_places(QuestionId id, Open& open) {
  const Summed* const summed = sum_for(open, open.question.view.value());
  if (summed == nullptr) return;
  std::optional<PastGeometry::Found> found = geometry_.of(*summed);
  if (found) found = geometry_.of(*summed, by_every_arm(revised(instrument_, found->parts)));
  if (!found || !geometry_.fill(found->parts)) return;
  if (!found->changed.empty())
    throw Refusal(Status::kConflict, "the geometry changed during these pulses, or may have");
  const uint64_t version = checksum(encode(without_values(found->parts)).span()) | 1;
  if (version == open.question.known_version) return;
  const std::optional<Turn> turn = take_turn(id, open.question.view.value(), "places");
  if (!turn) return;
  answer_later(
      id, open, version, *turn,
      [described = revised(instrument_, found->parts), number = follower_.frame_state().number()] {
        return Answer{.body = encode_places(described, number)};
      });
}

void QueryEngine::answer_later(QuestionId id, Open& open, uint64_t version, const Turn& turn,
                               std::function<Answer()> make) {
  const auto answer = std::make_shared<Answer>();
  auto work = [answer, held = turn.held, wanted = std::weak_ptr(open.life),
               make = std::move(make)] {
    try {
      if (!wanted.expired()) *answer = make();
    } catch (const Error& error) {
      *answer = {Status::kConflict, Bytes::copy_of(std::string_view(error.what()))};
    }
  };
  open.formatting =
      env_.offload_in(turn.lane, std::move(work),
                      [this, id, answer, version, seq = follower_.frame_state().next.value] {
                        pass_turns_on();
                        answer->seq = seq;
                        answer->version = version;
                        open_.extract(id).mapped().done(std::move(*answer));
                      });
}

}  // namespace halvard::gateway
