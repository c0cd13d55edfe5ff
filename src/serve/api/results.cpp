#include "serve/api/results.hpp"

#include <cmath>

#include "model/instrument/histogram.hpp"
#include "model/instrument/spelling.hpp"
#include "serve/api/json_object.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxResultDimensions = 4;
constexpr size_t kMaxResultColumns = 64;
constexpr size_t kMaxResultUses = 256;
constexpr size_t kMaxResultUnitBytes = 64;
constexpr size_t kMaxResultTextBytes = 256;
/// In the order of `Result::Kind`.
constexpr std::array kResultKinds{"number", "array", "table"};
const Json kNoVersions = Json::object();

std::string result_text(const Json& json, const char* key, size_t most_bytes) {
  auto text = value_as<std::string>(json, key);
  if (text.size() > most_bytes || text.find('\0') != std::string::npos)
    throw Error("a text in '{}' has at most {} bytes, and no null character", key, most_bytes);
  return text;
}

std::string result_unit(const Fields& fields) {
  const Json* const unit = fields.find("unit");
  return unit != nullptr ? result_text(*unit, "unit", kMaxResultUnitBytes) : "";
}

std::string result_name(const Fields& fields) {
  auto name = fields.get<std::string>("name");
  if (const auto cause = check_name(name)) throw Error("{}", *cause);
  return name;
}

/// A vector becomes a part of the name, which is then taken back in that form too.
std::string result_axis_name(const Fields& fields) {
  const auto whole = fields.get<std::string>("name");
  const size_t space = whole.find(" along [");
  std::string name = whole.substr(0, space);
  if (const auto cause = check_name(name)) throw Error("{}", *cause);
  Json vector = fields.find("vector") != nullptr ? fields.require("vector") : Json();
  if (space != std::string::npos) {
    std::string list = result_text(whole.substr(whole.find('[')), "name", kMaxResultTextBytes);
    std::ranges::replace(list, ' ', ',');
    vector = parse_json(list);
  }
  if (vector.is_null()) return name;
  std::vector<double> parts;
  for (const Json& part : list_of(vector, "vector", 3, 3))
    parts.push_back(value_as<double>(part, "vector"));
  return with_vector(name, parts);
}

double number_or_nan(const Json& json, const char* key) {
  return json.is_null() ? NAN : value_as<double>(json, key);
}

double error_or_nan(const Json& json, const char* key) {
  const double error = number_or_nan(json, key);
  if (error < 0) throw Error("an error cannot be {}", error);
  return error;
}

/// Reads the lists of one result, and refuses more than it may have.
class ValuesReader {
 public:
  ResultValues array(const Fields& fields, Result& result) {
    size_t cells = 1;
    const Json flat{fields.require("value").size()};
    const Json* const shape = fields.find("shape");
    for (const Json& size : list_of(shape ? *shape : flat, "shape", 1, kMaxResultDimensions)) {
      cells = std::min(cells * result.shape.emplace_back(value_as<uint32_t>(size, "shape")),
                       kMaxResultNumbers + 1);
    }
    ResultValues values{{numbers(fields, cells)}};
    if (const Json* const axes = fields.find("axes")) {
      for (const Json& one : list_of(*axes, "axes", result.shape.size(), result.shape.size()))
        add_named(values.axes, axis(one, result.shape[values.axes.size()]));
    }
    return values;
  }

  ResultValues table(const Json& columns, Result& result) {
    ResultValues values;
    for (const Json& one : list_of(columns, "columns", 1, kMaxResultColumns)) {
      const Fields fields(one, "a column", {"name", "unit", "value", "error"});
      const Json& cells = fields.require("value");
      if (result.shape.empty()) result.shape = {static_cast<uint32_t>(cells.size())};
      const bool has_texts = cells.is_array() && !cells.empty() && cells[0].is_string();
      ResultColumn column =
          (has_texts ? texts(fields, result.shape[0]) : numbers(fields, result.shape[0]));
      column.name = result_name(fields);
      add_named(values.columns, std::move(column));
    }
    return values;
  }

 private:
  template <class Named>
  static void add_named(std::vector<Named>& all, Named one) {
    if (std::ranges::count(all, one.name, &Named::name) > 0)
      throw Error("'{}' is named twice", one.name);
    all.push_back(std::move(one));
  }

  /// A text counts as the numbers whose room it takes.
  void count(size_t numbers) {
    if ((numbers_ += numbers) <= kMaxResultNumbers) return;
    throw Error("a result has at most {} numbers, with its errors and axes", kMaxResultNumbers);
  }

  std::vector<double> list(const Json& json, const char* key, size_t size,
                           double (*read)(const Json&, const char*)) {
    count(size);
    std::vector<double> all;
    for (const Json& item : list_of(json, key, size, size)) all.push_back(read(item, key));
    return all;
  }

  ResultColumn numbers(const Fields& fields, size_t size) {
    ResultColumn column{.unit = result_unit(fields),
                        .values = list(fields.require("value"), "value", size, number_or_nan)};
    if (const Json* const errors = fields.find("error"))
      column.errors = list(*errors, "error", size, error_or_nan);
    return column;
  }

  ResultColumn texts(const Fields& fields, size_t size) {
    if (fields.find("error") != nullptr) throw Error("a column of texts has no errors");
    ResultColumn column;
    for (const Json& item : list_of(fields.require("value"), "value", size, size)) {
      column.texts.push_back(result_text(item, "value", kMaxResultTextBytes));
      count(1 + column.texts.back().size() / sizeof(double));
    }
    return column;
  }

  ResultAxis axis(const Json& json, size_t cells) {
    const Fields fields(json, "an axis", {"name", "vector", "unit", "edges", "points"});
    const bool has_edges = fields.find("edges") != nullptr;
    if (has_edges == (fields.find("points") != nullptr))
      throw Error("an axis has either 'edges' or 'points'");
    const char* const key = has_edges ? "edges" : "points";
    ResultAxis made{result_axis_name(fields), result_unit(fields),
                    list(fields.require(key), key, cells + (has_edges ? 1 : 0), number_or_nan)};
    if (std::ranges::any_of(made.places, [](double place) { return std::isnan(place); }) ||
        std::ranges::adjacent_find(made.places, std::greater_equal()) != made.places.end())
      throw Error("the '{}' of axis '{}' must rise", key, made.name);
    return made;
  }

  size_t numbers_ = 0;
};

void stamp(const Fields& fields, const RunReach& run, Result& result) {
  result.late_events = std::min(fields.get("late_events", run.late_events), run.late_events);
  const Json* const given = fields.find("pulses");
  if (given == nullptr) {
    // Its author read the counts a little earlier.
    std::tie(result.pulses, result.is_partial) = std::pair(run.pulses, !run.is_finished);
    return;
  }
  const auto first = value_as<uint64_t>(list_of(*given, "pulses", 2, 2)[0], "pulses");
  const auto last = value_as<uint64_t>((*given)[1], "pulses");
  if (run.pulses.empty()) throw Error("the run has no pulses yet");
  const uint64_t own_first = id_of(run.pulses.begin);
  const uint64_t own_last = id_of(run.pulses.end - 1);
  if (first < own_first || last < first || last > own_last) {
    throw Error("pulses {} to {} are not of this run, which has {} to {}", first, last, own_first,
                own_last);
  }
  result.pulses = {run.pulses.begin + (first - own_first), run.pulses.end - (own_last - last)};
  result.is_partial = !fields.get("complete", true);
}

std::vector<StatedUse> stated_uses(const Json& list) {
  std::vector<StatedUse> uses;
  size_t names = 0;
  for (const Json& one : list_of(list, "used", 0, kMaxResultUses)) {
    const Fields fields(one, "a run that was used",
                        {"run", "last_pulse", "complete", "late_events", "results"});
    StatedUse stated{fields.get<RunId>("run"),
                     fields.maybe<uint64_t>("last_pulse"),
                     {.is_partial = !fields.get("complete", true),
                      .late_events = fields.get<uint64_t>("late_events", UINT64_MAX)}};
    if (stated.run == kNoRun) throw Error("runs are numbered from 1");
    const Json* const results = fields.find("results");
    if (results != nullptr && !results->is_object()) throw Error("'results' has versions by name");
    for (const auto& [name, version] : (results != nullptr ? *results : kNoVersions).items()) {
      if (const auto cause = check_name(name)) throw Error("{}", *cause);
      if (++names > kMaxResultUses) throw Error("a result uses at most {} others", kMaxResultUses);
      stated.use.results[name] = value_as<uint64_t>(version, "results");
    }
    uses.push_back(std::move(stated));
  }
  return uses;
}

Json describe_cells(const ResultColumn& column) {
  return json_object({{"value", column.texts.empty() ? Json(column.values) : Json(column.texts)},
                      {"error", column.errors.empty() ? Json() : Json(column.errors)}});
}

}  // namespace

Publication parse_publication(const Json& json, const RunReach& run, const Preset& preset) try {
  const Fields fields(json, "a result",
                      {"id", "name", "if_version", "withdraw", "value", "error", "unit", "shape",
                       "axes", "columns", "pulses", "complete", "late_events", "used"});
  Publication made{{.id = fields.get<uint64_t>("id", 0),
                    .name = result_name(fields),
                    .if_version = fields.maybe<uint64_t>("if_version"),
                    .is_run_finished = run.is_finished}};
  if (fields.get("withdraw", false)) return made;
  const auto forbid = [&](std::initializer_list<const char*> keys, const char* kind) {
    for (const char* key : keys) {
      if (fields.find(key) != nullptr) throw Error("{} has no '{}'", kind, key);
    }
  };
  Result& result = made.change.result.emplace();
  result.unit = result_unit(fields);
  if (const Json* const columns = fields.find("columns")) {
    forbid({"value", "error", "unit", "shape", "axes"}, "beside its columns, a table");
    result.kind = Result::Kind::kTable;
    made.body = encode(ValuesReader().table(*columns, result));
  } else if (!json.contains("value")) {
    throw Error("a result needs a 'value' or 'columns'");
  } else if (json["value"].is_array()) {
    result.kind = Result::Kind::kArray;
    made.body = encode(ValuesReader().array(fields, result));
  } else {
    forbid({"shape", "axes"}, "a number");
    result.value = number_or_nan(json["value"], "value");
    if (json.contains("error")) result.error = error_or_nan(json["error"], "error");
  }
  if (made.change.name == preset.result && !run.is_finished && !result.error) {
    throw Error(
        "the run stops on the relative error of '{}', so that must be a number with an error",
        preset.result);
  }
  stamp(fields, run, result);
  if (const Json* const used = fields.find("used")) made.uses = stated_uses(*used);
  made.change.body_bytes = made.body.size();
  return made;
} catch (const Error& error) {
  throw Refusal(Status::kBadRequest, "{:.500}", error.what());
}

void add_use(const StatedUse& stated, const RunReach& used, RunId own,
             catalogue::ResultChange& change) {
  Result& result = change.result.value();
  RunUse use = stated.use;
  use.late_events = std::min(use.late_events, used.late_events);
  const uint64_t last = used.pulses.empty() ? 0 : id_of(used.pulses.end - 1);
  const uint64_t lacking = std::min(last - std::min(last, stated.last_pulse.value_or(last)),
                                    used.pulses.end - used.pulses.begin);
  if (stated.run == own) {
    // Its own counts may lag a little, so they are judged as one.
    result.pulses.end =
        std::max(result.pulses.begin, std::min(result.pulses.end, used.pulses.end - lacking));
    result.is_partial = result.is_partial || use.is_partial;
    result.late_events = std::min(result.late_events, use.late_events);
    use.results.erase(change.name);
    if (use.results.empty()) return;
    use = {.late_events = UINT64_MAX, .results = use.results};
  } else {
    use.is_partial = use.is_partial || lacking > 0 || !used.is_finished;
  }
  RunUse& all = result.used.try_emplace(stated.run, use).first->second;
  all.is_partial = all.is_partial || use.is_partial;
  all.late_events = std::min(all.late_events, use.late_events);
  for (const auto& [name, version] : use.results) {
    uint64_t& oldest = all.results.try_emplace(name, version).first->second;
    oldest = std::min(oldest, version);
  }
}

Json describe(const StatedUse& stated) {
  const RunUse& use = stated.use;
  Json json = json_object({{"run", stated.run}, {"complete", !use.is_partial}});
  if (stated.last_pulse) json["last_pulse"] = *stated.last_pulse;
  if (use.late_events != UINT64_MAX) json["late_events"] = use.late_events;
  if (!use.results.empty()) json["results"] = use.results;
  return json;
}

std::vector<StatedUse> uses_through(RunId run, const std::string& name, const Result& result) {
  std::vector<StatedUse> uses{{run,
                               result.pulses.empty() ? 0 : id_of(result.pulses.end - 1),
                               {result.is_partial, result.late_events, {{name, result.version}}}}};
  for (const auto& [id, use] : result.used) uses.push_back({.run = id, .use = use});
  return uses;
}

Json describe(const RunResults& results, const std::string& name, const RunReach& run,
              double pulse_hz) {
  const Result& result = results.by_name.at(name);
  const PulseRange& pulses = result.pulses;
  const std::string cause = why_out_of_date(results, name, run, pulse_hz);
  Json used = Json::array();
  for (const auto& [id, use] : result.used) used.push_back(describe(StatedUse{id, {}, use}));
  Json json = json_object({{"kind", kResultKinds.at(static_cast<size_t>(result.kind))},
                           {"unit", result.unit},
                           {"shape", result.shape},
                           {"version", result.version},
                           {"by", result.by},
                           {"published_ns", result.published_ns},
                           {"first_pulse", pulses.empty() ? Json() : Json(id_of(pulses.begin))},
                           {"last_pulse", pulses.empty() ? Json() : Json(id_of(pulses.end - 1))},
                           {"complete", !result.is_partial},
                           {"late_events", result.late_events},
                           {"used", std::move(used)},
                           {"behind_s", seconds_behind(result, run, pulse_hz)},
                           {"out_of_date", cause.empty() ? Json() : Json(cause)}});
  if (result.kind != Result::Kind::kNumber) return json;
  json["value"] = result.value;
  if (result.error) json["error"] = *result.error;
  return json;
}

Json describe(const RunResults& results, const RunReach& run, double pulse_hz) {
  Json json = Json::object();
  for (const auto& [name, result] : results.by_name)
    json[name] = describe(results, name, run, pulse_hz);
  return json;
}

void add_values(const Result& result, const ResultValues& values, Json& described) {
  if (result.kind == Result::Kind::kTable) {
    for (const ResultColumn& column : values.columns) {
      described["columns"]
          .emplace_back(describe_cells(column))
          .update({{"name", column.name}, {"unit", column.unit}});
    }
    return;
  }
  described.update(describe_cells(values.columns.at(0)));
  Json& axes = described["axes"] = Json::array();
  for (const ResultAxis& axis : values.axes) {
    const bool has_edges = axis.places.size() > result.shape.at(axes.size());
    axes.push_back(json_object(
        {{"name", axis.name}, {"unit", axis.unit}, {has_edges ? "edges" : "points", axis.places}}));
  }
}

}  // namespace halvard::gateway
