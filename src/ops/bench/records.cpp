#include "ops/bench/records.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <fstream>
#include <functional>

#include "base/error.hpp"

namespace halvard::bench {
namespace {

using nlohmann::json;

template <class T>
std::optional<T> maybe(const json& object, const char* key) {
  if (!object.contains(key) || object[key].is_null()) return std::nullopt;
  return object[key].get<T>();
}

/// A ledger's readings have no pulse of their own.
std::vector<SeenReading> readings_of(const json& line, uint64_t pulse) {
  std::vector<SeenReading> readings;
  for (const json& reading : line.at("readings")) {
    readings.emplace_back(reading.value("pulse", pulse), reading.at("name"),
                          maybe<double>(reading, "value"));
  }
  return readings;
}

void add_ledger_line(Records& records, const json& line) {
  records.ledger.push_back({.pulse = line.at("pulse"),
                            .time_ns = line.at("time_ns"),
                            .acked_ns = maybe<int64_t>(line, "acked_ns"),
                            .events = line.at("events"),
                            .readings = readings_of(line, line.at("pulse"))});
}

void add_viewers_line(Records& records, const json& line) {
  if (line.at("type") == "frame") {
    records.frames[line.at("seq")] = {.seq = line.at("seq"),
                                      .run = maybe<uint64_t>(line, "run"),
                                      .first_pulse = line.at("first_pulse"),
                                      .last_pulse = line.at("last_pulse"),
                                      .complete = line.at("complete"),
                                      .correction = line.at("correction"),
                                      .events = line.at("events"),
                                      .run_events = line.at("run_events"),
                                      .readings = readings_of(line, 0),
                                      .stamps = line.at("stamps")};
  } else if (line.at("type") == "viewer") {
    records.viewers.push_back({.prompt = line.at("prompt"),
                               .arrivals = line.at("arrivals"),
                               .pictures = line.at("pictures"),
                               .picture_arrivals = line.value("picture_arrivals", json::array())});
  } else {
    const json& run = line.at("run");
    records.run = {.id = run.at("id"),
                   .events = run.at("exposure").at("events"),
                   .audit = run.at("audit"),
                   .finished_ns = line.at("finished_ns")};
  }
}

void add_fault(Records& records, const json& line) {
  records.faults.push_back({line.at("time_ns"), line.at("kind"), line.at("role"), line.at("name")});
}

void add_usage(Records& records, const json& line) {
  records.usage.back().push_back({line.at("time_ns"), line.at("figures")});
}

void read_lines(const std::filesystem::path& file, Records& records,
                void (*add)(Records&, const json&)) {
  std::ifstream input(file);
  if (!input) throw Error("cannot read {}", file.string());
  size_t number = 0;
  for (std::string line; std::getline(input, line);) {
    ++number;
    try {
      add(records, json::parse(line));
    } catch (const json::exception& error) {
      throw Error("{}:{}: {}", file.string(), number, error.what());
    }
  }
}

}  // namespace

Records load_records(const std::filesystem::path& directory) {
  Records records;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".jsonl") continue;
    const std::string name = entry.path().filename();
    if (name.starts_with("ledger")) read_lines(entry, records, add_ledger_line);
    if (name.starts_with("frames")) read_lines(entry, records, add_viewers_line);
    if (name.starts_with("faults")) read_lines(entry, records, add_fault);
    if (name.starts_with("usage")) {
      records.usage.emplace_back();
      read_lines(entry, records, add_usage);
    }
  }
  if (records.ledger.empty()) {
    throw Error("{} has no ledger*.jsonl with a pulse in it", directory.string());
  }
  std::ranges::sort(records.ledger, {}, &LedgerLine::pulse);
  std::ranges::sort(records.faults, {}, &Fault::time_ns);
  return records;
}

}  // namespace halvard::bench
