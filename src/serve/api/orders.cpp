#include "serve/api/orders.hpp"

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "model/instrument/axis_unit.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/validate.hpp"
#include "serve/api/description.hpp"
#include "serve/api/limits.hpp"
#include "serve/api/run_plans.hpp"
#include "serve/api/shape.hpp"

namespace halvard::gateway {
namespace {

using Kind = Command::Kind;

struct Form {
  std::string_view name;
  Kind kind;
  std::array<std::string_view, 10> keys;
};

constexpr std::array kForms{
    Form{"start_run", Kind::kStartRun, {"title", "preset", "fields", "gates", "queue"}},
    Form{"stop_run", Kind::kStopRun, {"run", "all"}},
    Form{"pause_run", Kind::kPauseRun, {"run"}},
    Form{"resume_run", Kind::kResumeRun, {"run"}},
    Form{"set_histogram",
         Kind::kSetHistogram,
         {"name", "axis", "axes", "where", "banks", "groups_per_bank", "monitor", "region",
          "backfill", "if_version"}},
    Form{"remove_histogram", Kind::kRemoveHistogram, {"name", "if_version"}},
    Form{"set_mask", Kind::kSetMask, {"mask", "shapes", "if_version"}},
    Form{"set_veto_mask", Kind::kSetVetoMask, {"veto_mask", "if_version"}},
    Form{"close_source", Kind::kCloseSource, {"name"}},
    Form{"restart_timing", Kind::kRestartTiming, {}},
    Form{"set_description", Kind::kSetDescription, {"parts"}},
};

const Form& form_of(const Json& json) {
  if (!json.is_object() || !json.contains("command")) {
    throw Refusal(Status::kBadRequest, "the body must be a JSON object with a 'command'");
  }
  const auto name = value_as<std::string>(json["command"], "command").substr(0, kMaxNameLength);
  std::vector<std::string_view> names;
  for (const Form& form : kForms) {
    if (form.name == name) return form;
    names.push_back(form.name);
  }
  throw Refusal(Status::kBadRequest, "there is no command '{}'; {}", name, suggest(name, names));
}

std::vector<double> parse_vector(const Fields& fields) {
  std::vector<double> parts;
  if (const Json* const list = fields.find("vector")) {
    for (const Json& part : list_of(*list, "vector", 3, 3))
      parts.push_back(value_as<double>(part, "vector"));
  }
  return parts;
}

void check_unit(const Fields& fields, Quantity quantity) {
  const std::string unit(unit_of(quantity));
  if (fields.get("unit", unit) == unit) return;
  throw Refusal(Status::kBadRequest, "the unit of {} is {}", quantity_name(quantity),
                unit.empty() ? "none" : unit);
}

std::vector<Axis> parse_cuts(const Json& json) {
  const Fields where(json, "'where'", quantity_names());
  std::vector<Axis> cuts;
  for (const std::string_view name : quantity_names()) {
    const Json* const given = where.find(std::string(name).c_str());
    if (given == nullptr) continue;
    const Json keys = given->is_object() ? *given : Json{{"range", *given}};
    const Fields fields(keys, "a range of 'where'", {"range", "unit", "gravity", "vector"});
    const Quantity quantity = parse_quantity(name).value();
    check_unit(fields, quantity);
    const ValueRange range = parse_value_range(fields.require("range"), name);
    cuts.push_back({.quantity = quantity,
                    .low = range.low,
                    .high = range.high,
                    .bins = 1,
                    .gravity = fields.get("gravity", has_gravity_by_default(quantity)),
                    .vector = parse_vector(fields)});
  }
  return cuts;
}

Axis parse_axis(const Json& json) {
  const Fields fields(
      json, "an axis",
      {"quantity", "sensor", "unit", "low", "high", "bins", "logarithmic", "gravity", "vector"});
  const auto sensor = fields.get<std::string>("sensor", "");
  const std::optional<Quantity> quantity =
      parse_quantity(sensor.empty() ? fields.get<std::string>("quantity")
                                    : fields.get<std::string>("quantity", "sensor"));
  if (!quantity) {
    throw Refusal(Status::kBadRequest, "'quantity' must be {}",
                  fmt::to_string(fmt::join(quantity_names(), ", ")));
  }
  if (sensor.empty()) check_unit(fields, *quantity);
  Axis axis{.quantity = *quantity,
            .logarithmic = fields.get("logarithmic", false),
            .gravity = fields.get("gravity", has_gravity_by_default(*quantity)),
            .sensor = sensor,
            .vector = parse_vector(fields)};
  if (!sensor.empty()) axis.unit = fields.get<std::string>("unit", "");
  const std::optional<double> first = first_number_of(*quantity);
  axis.low = first ? fields.get("low", *first) : fields.get<double>("low");
  if (!first) axis.high = fields.get<double>("high");
  axis.bins = fields.get<uint32_t>("bins");
  if (first) axis.high = fields.get("high", axis.low + axis.bins);
  return axis;
}

}  // namespace

HistogramSpec parse_binning(const Instrument& instrument, const Fields& fields) {
  HistogramSpec spec{.name = fields.get<std::string>("name"),
                     .groups_per_bank = fields.get<uint32_t>("groups_per_bank", 0),
                     .monitor = fields.get<std::string>("monitor", ""),
                     .makeup = instrument.makeup};
  if (const Json* axis = fields.find("axis")) spec.axis = parse_axis(*axis);
  if (const Json* list = fields.find("axes")) {
    if (spec.axis) throw Refusal(Status::kBadRequest, "give only one of 'axis' and 'axes'");
    std::vector<Axis> axes;
    for (const Json& axis : list_of(*list, "axes", 1, kMaxAxes)) axes.push_back(parse_axis(axis));
    spec.set_axes(std::move(axes));
  }
  if (const Json* list = fields.find("banks")) {
    for (const Json& bank : list_of(*list, "banks", 0, kMaxBanks))
      spec.banks.push_back(value_as<std::string>(bank, "each of the banks"));
  }
  if (const Json* region = fields.find("region")) {
    spec.region = pixels_in(instrument, parse_shape(instrument, *region));
    if (spec.region.empty()) throw Refusal(Status::kBadRequest, "the region holds no pixel");
  }
  if (const Json* where = fields.find("where")) spec.cuts = parse_cuts(*where);
  if (const auto cause = check_level_for(spec, known_level()))
    throw Refusal(Status::kConflict, "{}", *cause);
  return spec;
}

std::vector<PixelRange> parse_mask(const Instrument& instrument, const Fields& fields) {
  const Json* ids = fields.find("mask");
  const Json* shapes = fields.find("shapes");
  if (ids == nullptr && shapes == nullptr) {
    throw Refusal(Status::kBadRequest, "'mask' is missing; an empty list masks nothing");
  }
  const Json none = Json::array();
  std::vector<PixelRange> mask;
  for (const Json& range : list_of(ids != nullptr ? *ids : none, "mask", 0, kMaxRanges)) {
    list_of(range, "a range of the mask", 2, 2);
    mask.push_back({value_as<uint32_t>(range[0], "pixel"), value_as<uint32_t>(range[1], "pixel")});
  }
  for (const Json& shape : list_of(shapes != nullptr ? *shapes : none, "shapes", 0, kMaxShapes)) {
    if (mask.size() > kMaxRanges) break;
    std::ranges::copy(pixels_in(instrument, parse_shape(instrument, shape)),
                      std::back_inserter(mask));
  }
  if (const auto cause = check_ranges(instrument, mask)) {
    throw Refusal(Status::kBadRequest, "the mask: {}", *cause);
  }
  return normalise(std::move(mask));
}

namespace {

HistogramSpec parse_histogram(const Instrument& first, const Parts& parts, const Fields& fields) {
  const Instrument instrument = revised(first, parts);
  HistogramSpec spec = parse_binning(instrument, fields);
  fill_axis_unit(spec, described_axis_unit(instrument, spec));
  std::optional<std::string> cause = check_histogram(instrument, spec);
  try {
    if (!cause) cause = check_reach(instrument, spec);
    if (!cause) cause = check_time_origin(first, instrument, spec);
  } catch (const Error& unreadable) {
    throw Refusal(Status::kUnavailable, "{:.500}", unreadable.what());
  }
  if (cause) throw Refusal(Status::kBadRequest, "{:.500}", *cause);
  return spec;
}

/// Only what tells a command from its repeats.
Command identify(const Json& json) {
  const auto number = [&json](const char* key) -> std::optional<uint64_t> {
    if (json.value(key, Json()).is_null()) return std::nullopt;
    return value_as<uint64_t>(json[key], key);
  };
  Command command{.id = number("id").value_or(0)};
  if (const auto ticket = number("ticket")) command.ticket = Offset{*ticket};
  command.lasting = command.id != 0 && !command.ticket;
  return command;
}

}  // namespace

std::optional<Command> recall_of(const Json& json) {
  Command recall = identify(json);
  recall.only_recalls = true;
  return recall.id == 0 ? std::nullopt : std::optional(recall);
}

std::string_view command_name(Command::Kind kind) {
  if (kind == Kind::kShutGate) return "shut_gate";
  if (kind == Kind::kOpenGate) return "open_gate";
  const auto* form = std::ranges::find(kForms, kind, &Form::kind);
  return form == kForms.end() ? "unknown" : form->name;
}

bool needs_description(const Json& json) {
  const Kind kind = form_of(json).kind;
  return kind == Kind::kSetHistogram || kind == Kind::kSetDescription;
}

Command parse_command(const Instrument& instrument, const Json& json, const Settings& settings) {
  const Form& form = form_of(json);
  std::vector<std::string_view> keys{"command", "id", "at", "ticket"};
  std::ranges::remove_copy(form.keys, std::back_inserter(keys), std::string_view());
  const Fields fields(json, form.name, keys);

  Command command = identify(json);
  command.kind = form.kind;
  if (const auto at = fields.maybe<uint64_t>("at")) command.at = Pulse{*at};
  command.if_version = fields.maybe<uint64_t>("if_version");
  switch (form.kind) {
    case Kind::kStartRun:
      command.name = fields.get<std::string>("title", "");
      if (const Json* preset = fields.find("preset")) command.preset = parse_preset(*preset);
      if (const Json* given = fields.find("fields")) command.fields = parse_run_fields(*given);
      if (const Json* gates = fields.find("gates")) command.gates = parse_gates(*gates);
      command.queues = fields.get("queue", false);
      break;
    case Kind::kStopRun:
    case Kind::kPauseRun:
    case Kind::kResumeRun:
      command.stops_all = fields.get("all", false);
      command.run = fields.get<RunId>("run", kNoRun);
      break;
    case Kind::kSetHistogram:
      command.histogram = parse_histogram(instrument, settings.revision.parts, fields);
      command.backfill = fields.get("backfill", false);
      break;
    case Kind::kSetMask:
      command.mask = parse_mask(instrument, fields);
      break;
    case Kind::kSetVetoMask:
      command.veto_mask = fields.get<uint32_t>("veto_mask");
      break;
    case Kind::kRemoveHistogram:
    case Kind::kCloseSource:
      command.name = fields.get<std::string>("name");
      break;
    case Kind::kSetDescription: {
      command.parts = parse_parts(instrument, settings, fields.require("parts"));
      Revision next = settings.revision;
      revise(next, command.parts, /*from_file=*/false);
      command.far_banks = banks_that_come_to_wrap(instrument, settings.revision.parts, next.parts);
      break;
    }
    case Kind::kRestartTiming:
    case Kind::kNote:
    case Kind::kAskForHolder:
    case Kind::kSendLate:
    case Kind::kShutGate:
    case Kind::kOpenGate:
    case Kind::kSuspendSource:
      break;
  }
  return command;
}

}  // namespace halvard::gateway
