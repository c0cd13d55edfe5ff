#include "ops/cli/verbs.hpp"

namespace halvard::cli {
namespace {

using nlohmann::json;

/// What the ingests and the leading root say of one source.
json describe_source(const std::string& name, const json& health) {
  json source = {
      {"name", name}, {"state", "absent"}, {"offset_pulses", nullptr}, {"unknown_ratio", nullptr}};
  for (const json& process : health["processes"]) {
    if (process["role"] == "root") {
      source["unknown_ratio"] =
          process["metrics"].value("source_unknown_ratio/" + name, source["unknown_ratio"]);
    }
    if (process["role"] != "ingest") continue;
    const bool silent = process["state"] == "unreachable" || process["state"] == "unknown" ||
                        process["state"] == "paused";
    if (silent && source["state"] == "absent") source["state"] = "unknown";
    for (const json& part : process["parts"]) {
      if (part["name"] != name || part["state"] == "absent") continue;
      source["state"] = part["state"];
      source["offset_pulses"] = part["metrics"].value("source_offset_pulses", json());
    }
  }
  return source;
}

void list_sources(Call& call) {
  const json description = call.api->get("");
  const json health = call.api->get("/health");
  json sources = json::array();
  std::string table =
      fmt::format("{:10} {:>15} {:>11}  source", "state", "pulses ahead", "unknown ids");
  for (const json& spec : description["sources"]) {
    const json& source =
        sources.emplace_back(describe_source(spec["name"].get<std::string>(), health));
    const json& offset = source["offset_pulses"];
    const json& unknown = source["unknown_ratio"];
    table +=
        fmt::format("\n{:10} {:>15} {:>11}  {}", source["state"].get<std::string>(),
                    offset.is_null() ? "" : fmt::format("{:+.1f}", offset.get<double>()),
                    unknown.is_null() ? "" : fmt::format("{:.3g}%", 100 * unknown.get<double>()),
                    source["name"].get<std::string>());
  }
  call.print({{"sources", sources}}, table);
}

Action define_source(CLI::App& command) {
  const auto source = std::make_shared<std::string>();
  const auto close = [source](Call& call) {
    const nlohmann::json reply = call.order({{"command", "close_source"}, {"name", *source}});
    call.print(reply, fmt::format("{} is signed off; what it had not sent is given up", *source));
  };
  Verbs verbs(command);
  verbs.add_query("list", "Show each source's offset from timing, and its share of unknown ids",
                  list_sources);
  verbs.add_query("close", "Sign a silent source off, so that windows and runs can finish", close)
      .add_option("SOURCE", *source, "The source's name")
      ->required();
  return verbs.action();
}

const Subcommand kSource("source", "List the sources, or override a silent one", define_source);

}  // namespace
}  // namespace halvard::cli
