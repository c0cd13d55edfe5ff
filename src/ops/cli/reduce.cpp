#include <cmath>
#include <thread>

#include "base/parse_number.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "ops/cli/progress_bar.hpp"
#include "ops/cli/shared_options.hpp"

namespace halvard::cli {
namespace {

using nlohmann::json;

struct ReduceOptions {
  Call call;
  std::string name;
  uint64_t run = 0;
  std::function<json()> binning;
  std::vector<std::string> mask;
  bool no_mask = false;
  std::optional<uint32_t> veto_mask;
  std::string calibration;
  std::string grouping;
  std::vector<std::string> parts;
  std::string seconds;
  std::vector<std::string> sensors;
  bool replace = false;
  bool remove = false;
  bool no_wait = false;
};

std::pair<std::string, std::string> name_and_value(const std::string& text, const char* form) {
  const size_t sign = text.find('=');
  if (sign == std::string::npos) throw Error("'{}' is not {}", text, form);
  return {text.substr(0, sign), text.substr(sign + 1)};
}

json table_part(const Bytes& table) {
  std::vector<double> values(table.size() / sizeof(double));
  std::memcpy(values.data(), table.data(), table.size());
  return {{"table", values}};
}

json parts_from(ReduceOptions& options, const cluster::Cluster& cluster, const json& banks) {
  json parts;
  for (const std::string& text : options.parts) {
    const auto [name, keys] = name_and_value(text, "PART=JSON");
    parts[name] = json::parse(keys, nullptr, false);
    if (!parts[name].is_object()) throw Error("'{}' is not a JSON object", keys);
  }
  if (options.calibration.empty() && options.grouping.empty()) return parts;
  const json run = options.call.api.value().get(fmt::format("/runs/{}", options.run));
  Instrument instrument =
      cluster.facility.instrument(options.call.instrument).under(run.value("makeup", 0U));
  for (uint32_t index = 0; index < instrument.banks.size(); ++index) {
    Bank& bank = instrument.banks[index];
    if (!banks.empty() && std::count(banks.begin(), banks.end(), bank.name) == 0) continue;
    bank.calibration.table = {options.calibration};
    bank.groups = {options.grouping};
    if (bank.calibration.table)
      parts["calibration/" + bank.name] = table_part(difc_table(instrument, index));
    if (bank.groups) parts["grouping/" + bank.name] = table_part(group_table(instrument, index));
  }
  return parts;
}

json order_from(ReduceOptions& options, const cluster::Cluster& cluster) {
  json body = options.binning();
  body["name"] = options.name;
  if (options.no_mask || !options.mask.empty())
    body["mask"] = parse_ranges(options.call, options.mask);
  if (options.veto_mask) body["veto_mask"] = *options.veto_mask;
  body["parts"] = parts_from(options, cluster, body.value("banks", json()));
  if (!options.seconds.empty()) body["seconds"] = range_from(options.seconds);
  for (const std::string& text : options.sensors) {
    const auto [name, range] = name_and_value(text, "SENSOR=LOW:HIGH");
    // A sensor may have a quantity's name.
    const bool is_cut =
        parse_quantity(name) &&
        !options.call.api->get(fmt::format("/runs/{}", options.run))["sensors"].contains(name);
    json& ranges = body[is_cut ? "where" : "sensors"];
    if (ranges.contains(name)) throw Error("'{}' is given two ranges", name);
    ranges[name] = is_cut ? cut_from(text).second : range_from(range);
  }
  return body;
}

/// It waits out gateways that cannot tell.
json reductions_of(ReduceOptions& options) {
  client::Api& api = options.call.api.value();
  const Instant until = std::chrono::steady_clock::now() + api.patience();
  for (; std::chrono::steady_clock::now() < until; api.move_on()) {
    const json all = api.get(fmt::format("/runs/{}", options.run))["reductions"];
    if (all.is_array()) return all;
    std::this_thread::sleep_for(100ms);
  }
  throw Error("no gateway can read the reductions of run {}. `halvard status` says why",
              options.run);
}

json await_reduction(ReduceOptions& options, const json& id) {
  ProgressBar bar;
  for (Duration pause = 10ms;; pause = std::min<Duration>(pause + 5ms, 250ms)) {
    const json all = reductions_of(options);
    const auto own =
        std::find_if(all.begin(), all.end(), [&](const json& one) { return one["id"] == id; });
    if (own == all.end()) throw Error("'{}' was removed or replaced meanwhile", options.name);
    if (own->at("state") == "done") return *own;
    if (own->at("state") == "failed") throw Error("{}", own->at("error").get<std::string>());
    bar.show(std::lround(own->at("progress").get<double>() * 100), 100,
             fmt::format("{} events reduced", own->at("events").dump()));
    std::this_thread::sleep_for(pause);
  }
}

void reduce_run(ReduceOptions& options, const cluster::Cluster& cluster) {
  Call& call = options.call;
  client::Api& api =
      call.api.emplace(client::access_to(cluster, call.instrument), call.instrument, 60s);
  const std::string path = fmt::format("/reductions/{}", options.run);
  json named = json::array();
  json replaces = 0;
  for (const json& one : reductions_of(options)) {
    if (one["name"] != options.name) continue;
    named.push_back(one["id"]);
    if (options.replace && one["state"] != "failed") replaces = one["id"];
  }
  if (options.remove) {
    if (named.empty()) throw Error("run {} has no reduction '{}'", options.run, options.name);
    for (const json& id : named) api.post(path, {{"remove", id}});
    return call.print({{"removed", named}}, fmt::format("{} is removed", options.name));
  }
  json body = order_from(options, cluster);
  body["replaces"] = replaces;
  const Instant start = std::chrono::steady_clock::now();
  const json reply = api.post(path, std::move(body));
  if (options.no_wait) return call.print(reply, fmt::format("{} is ordered", options.name));
  json done = await_reduction(options, reply["histogram"]);
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start);
  done["seconds"] = seconds;
  call.print(done,
             fmt::format("{0} of run {1}: reduced {2} events in {3:.2f} s ({4:.0f} M events/s)\n"
                         "`halvard histogram csv {5} {0} --run {1}` gives it",
                         options.name, options.run, done["events"].dump(), seconds,
                         done["events"].get<double>() / seconds / 1e6, call.instrument));
}

Action define_reduce(CLI::App& command) {
  const auto options = std::make_shared<ReduceOptions>();
  command.add_option("NAME", options->call.instrument, "The instrument")->required();
  command.add_option("HISTOGRAM", options->name, "A name for the result")->required();
  command.add_option("--run", options->run, "A finished run")->type_name("ID")->required();
  options->binning = binning_options(command);
  CLI::Option* const mask = command.add_option(
      "--mask", options->mask, "Mask these pixel ids, ranges and banks, and no others");
  command.add_flag("--no-mask", options->no_mask, "Mask no pixel")->excludes(mask);
  command.add_option("--veto-mask", options->veto_mask, "Veto by these bits, such as 0x3")
      ->type_name("BITS");
  command.add_option("--calibration", options->calibration, "A table such as a `difc_file`")
      ->type_name("FILE");
  command.add_option("--grouping", options->grouping, "A table such as a `group_file`")
      ->type_name("FILE");
  command.add_option("--set", options->parts, "Any other part of the description")
      ->type_name("PART=JSON")
      ->allow_extra_args(false);
  command.add_option("--seconds", options->seconds, "Only the pulses of this time in the run")
      ->type_name("FROM:TO");
  command
      .add_option("--where", options->sensors,
                  "Only while a sensor, or where a quantity, is in this range")
      ->type_name("NAME=LOW:HIGH")
      ->allow_extra_args(false);
  command.add_flag("--replace", options->replace, "Take the place of a reduction with this name");
  command.add_flag("--remove", options->remove, "Only remove that one, or cancel it");
  command.add_flag("--no-wait", options->no_wait, "Return once the order is saved");
  command.add_flag("--json", options->call.json, "Print JSON");
  return [options, load = cluster_option(command)] {
    reduce_run(*options, load());
    return 0;
  };
}

const Subcommand kReduce("reduce", "Count a finished run's events into a new histogram",
                         define_reduce);

}  // namespace
}  // namespace halvard::cli
