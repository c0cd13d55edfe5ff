#include <ranges>

#include "model/instrument/spelling.hpp"
#include "serve/api/json_object.hpp"
#include "serve/api/results.hpp"
#include "serve/queries/query_engine.hpp"

namespace halvard::gateway {
namespace {

const Result& result_named(const RunQuery::Published& run, const std::string& name) {
  const std::map<std::string, Result>& all = run.results.by_name;
  if (const auto found = all.find(name); found != all.end()) return found->second;
  const auto names = all | std::views::keys;
  throw Refusal(Status::kNotFound, "run {} has no result '{:.64}'; {}", run.id, name,
                suggest(name, {names.begin(), names.end()}));
}

}  // namespace

std::optional<Answer> QueryEngine::answer_with_results(QuestionId id, Open& open) {
  const ResultsWanted& wanted = open.question.results.value();
  if (wanted.only_run) {
    const std::shared_ptr<const ShownRun> run = open.runs->shown_run();
    return run ? std::optional(Answer{.run = run}) : std::nullopt;
  }
  // The values of a result that is replaced often may take longer to read than it lasts.
  if (!open.published) open.published = open.runs->published();
  if (!open.published) return std::nullopt;
  const RunQuery::Published& run = *open.published;
  const double hz = instrument_.pulse_hz;
  if (wanted.name.empty()) {
    if (run.results.changes == wanted.after && env_.now() - open.asked_at < wanted.wait) {
      open.published.reset();
      return std::nullopt;
    }
    const Json json = json_object({{"run", run.id},
                                   {"changes", run.results.changes},
                                   {"results", describe(run.results, run.reach, hz)}});
    return Answer{.body = Bytes::copy_of(to_text(json))};
  }
  const Result& result = result_named(run, wanted.name);
  Json json = describe(run.results, wanted.name, run.reach, hz);
  if (!result.at) return Answer{.body = Bytes::copy_of(to_text(json))};
  const std::shared_ptr<const ResultValues> values = shelf_.find(result);
  const std::optional<Turn> turn =
      values ? take_turn(id, {.download = true}, "results") : std::nullopt;
  if (!turn) return std::nullopt;
  answer_later(id, open, 1, *turn, [json = std::move(json), result, values]() mutable {
    add_values(result, *values, json);
    return Answer{.body = Bytes::copy_of(to_text(json))};
  });
  return std::nullopt;
}

std::optional<PublishedArray> QueryEngine::array_for(Open& open, const ArrayChoice& choice) {
  View of_run = open.question.view.value();
  if (choice.run != kNoRun) of_run.span = {.kind = Span::Kind::kRun, .number = choice.run};
  if (of_run.span.kind != Span::Kind::kRun) {
    throw Refusal(Status::kBadRequest, "a curve that is not of a run needs '{0}_run' beside '{0}'",
                  choice.key);
  }
  const std::optional<RunQuery::Published> run = run_of(open, of_run).published();
  if (!run) return std::nullopt;
  const Result& result = result_named(*run, choice.name);
  if (result.kind != Result::Kind::kArray)
    throw Refusal(Status::kConflict, "'{}' of run {} is not an array", choice.name, run->id);
  if (choice.version.value_or(result.version) != result.version) {
    throw Refusal(Status::kConflict, "'{}' of run {} is at version {}, and no other is kept",
                  choice.name, run->id, result.version);
  }
  std::shared_ptr<const ResultValues> values = shelf_.find(result);
  if (!values) return std::nullopt;
  return PublishedArray{
      choice.name, run->id, result, std::move(values),
      !why_out_of_date(run->results, choice.name, run->reach, instrument_.pulse_hz).empty()};
}

}  // namespace halvard::gateway
