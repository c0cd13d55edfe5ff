// The results that users have published for a run.

#include <spdlog/spdlog.h>

#include <ranges>

#include "adapters/nexus/export.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/units.hpp"
#include "serve/offline/entries.hpp"

namespace halvard::nexus {
namespace {

/// Returns the name that it got, which is longer if another dataset has its own.
std::string write_result_column(const Node& data, std::string name, const ResultColumn& column,
                                const Shape& shape) {
  while (data.has(name) || data.has(name + "_errors")) name += '_';
  if (!column.texts.empty()) {
    data.add_texts(name, column.texts, shape);
    return name;
  }
  const auto add = [&](const std::string& whole_name, const std::vector<double>& numbers) {
    const Node dataset = data.add(whole_name, numbers, shape);
    if (!column.unit.empty()) dataset.set("units", column.unit);
  };
  add(name, column.values);
  if (!column.errors.empty()) add(name + "_errors", column.errors);
  return name;
}

void write_result(const Node& data, const Result& result, const ResultValues& values) {
  const Shape shape(result.shape.begin(), result.shape.end());
  if (result.kind == Result::Kind::kTable) {
    std::vector<std::string> names;
    for (const ResultColumn& column : values.columns)
      names.push_back(write_result_column(data, column.name, column, shape));
    data.set_texts("columns", names);
    return;
  }
  data.set("signal", write_result_column(data, "value", values.columns.at(0), shape));
  std::vector<std::string> names;
  for (const ResultAxis& axis : values.axes) {
    const std::string plain = axis.name.substr(0, axis.name.find(' '));
    names.push_back(write_result_column(data, plain, {.unit = axis.unit, .values = axis.places},
                                        {axis.places.size()}));
    if (plain != axis.name) data.child(names.back()).set("long_name", axis.name);
  }
  if (!names.empty()) data.set_texts("axes", names);
}

ResultValues values_of_result(offline::History& history, const Result& result) {
  if (result.at) return offline::catalogued_body<ResultValues>(history, *result.at);
  ResultColumn number{.unit = result.unit, .values = {result.value}};
  if (result.error) number.errors = {*result.error};
  return {{number}};
}

}  // namespace

void write_results(const Node& entry, offline::History& history, const offline::Run& run) {
  if (run.results.by_name.empty()) return;
  const Node all = add_named_group(entry, "results", "NXcollection");
  const RunReach reach(run.summary, run.end());
  for (const auto& [name, result] : run.results.by_name) {
    std::optional<ResultValues> values;
    std::string failure;
    try {
      values = values_of_result(history, result);
    } catch (const Error& error) {
      // It must not keep the events from their file.
      spdlog::warn("the result '{}' is left out: {}", name, failure = error.what());
    }
    const bool is_data = values && result.kind != Result::Kind::kTable;
    const Node group = add_named_group(all, name, is_data ? "NXdata" : "NXcollection");
    group.set("published_by", result.by)
        .set("published_at", format_time(result.published_ns))
        .set("version", std::to_string(result.version));
    if (!result.pulses.empty()) {
      group.set("first_pulse", std::to_string(id_of(result.pulses.begin)))
          .set("last_pulse", std::to_string(id_of(result.pulses.end - 1)));
    }
    if (!result.used.empty())
      group.set("used_runs", fmt::to_string(fmt::join(result.used | std::views::keys, " ")));
    const std::string cause =
        why_out_of_date(run.results, name, reach, history.instrument().pulse_hz);
    if (!cause.empty()) group.set("out_of_date", cause);
    values ? write_result(group, result, *values) : void(group.set("error", failure));
  }
}

}  // namespace halvard::nexus
