#include <fmt/chrono.h>
#include <nlohmann/json.hpp>

#include <map>
#include <span>

#include "base/error.hpp"
#include "model/instrument/joining.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/confirm.hpp"
#include "ops/cli/progress_bar.hpp"
#include "platform/real_env.hpp"
#include "sdk/source/aside_batches.hpp"
#include "sdk/source/late_sender.hpp"

namespace halvard::cli {
namespace {

using source::AsideBatches;
using AsideFound = std::vector<AsideBatches::Found>;

struct SpoolArguments {
  std::string directory;
  std::optional<size_t> group;
  uint64_t from = 0;
  uint64_t through = UINT64_MAX;
  std::optional<Era> era;
  bool are_new = false;
  bool yes = false;
  bool json = false;

  bool chooses(const AsideBatches::Found& found) const {
    const uint64_t pulse = source::pulse_of(found.record).value;
    return group.value_or(found.group) == found.group && from <= pulse && pulse <= through;
  }
};

struct BatchCount {
  uint64_t batches = 0;
  uint64_t events = 0;

  void add(const source::AsideRecord& record) {
    ++batches;
    events += record.spooled.events();
  }
  std::string words() const {
    return fmt::format("{} {} with {} events", batches, batches == 1 ? "batch" : "batches", events);
  }
};

/// Returns whether there is any.
bool tell_of_damage(const AsideBatches& aside) {
  for (const std::string& file : aside.damaged_files()) {
    fmt::print(stderr, "{} is damaged. It is kept, and only its sound batches were read.\n", file);
  }
  return !aside.damaged_files().empty();
}

/// No ingest has checked what a spool sets aside, so the value may be none of the enumeration's.
nlohmann::json name_in(std::span<const char* const> names, auto value) {
  const auto index = static_cast<size_t>(value);
  return index < names.size() ? nlohmann::json(names[index]) : nlohmann::json(index);
}

/// Readings and timing's pulses cannot be sent late, so this is how they are got out.
void add_items(const Batch& batch, nlohmann::json& group) {
  for (const Reading& one : batch.readings) {
    nlohmann::json listed{{"name", one.name},
                          {"value", one.value},
                          {"pulse", one.pulse.value},
                          {"time_ns", one.time_ns},
                          {"valid", one.valid}};
    if (one.unit) listed["unit"] = *one.unit;
    if (one.text) listed["text"] = *one.text;
    if (one.alarm != Alarm::kNone) listed["alarm"] = name_in(kAlarmNames, one.alarm);
    if (one.placement != Placing::kExact)
      listed["placement"] = name_in(kPlacingNames, one.placement);
    if (const auto id = one.earliest_id()) listed["earliest_pulse"] = *id;
    if (const auto id = one.latest_id()) listed["latest_pulse"] = *id;
    group["readings"].push_back(std::move(listed));
  }
  for (const PulseInfo& one : batch.pulses) {
    group["pulses"].push_back({{"pulse", one.pulse.value},
                               {"time_ns", one.time_ns},
                               {"charge_uah", one.charge_uah},
                               {"veto_bits", one.veto_bits},
                               {"period", one.period}});
  }
}

int list_aside(const SpoolArguments& arguments) {
  AsideBatches aside(arguments.directory);
  std::map<size_t, nlohmann::json> items;
  aside.walk([&](const AsideFound& found) {
    for (const AsideBatches::Found& one : found)
      add_items(one.record.spooled.batch, items[one.group]);
  });
  nlohmann::json groups = nlohmann::json::array();
  constexpr std::string_view kRow = "{:>5}  {:12}  {:6}  {:>23}  {:>8}  {:>12}  {}\n";
  std::string table =
      fmt::format(kRow, "group", "cause", "era", "pulses", "batches", "events", "taken");
  for (const auto& [number, group] : aside.groups()) {
    const char* cause = group.cause == source::AsideRecord::kShutOut ? "shut out" : "doubtful era";
    groups.emplace_back(std::move(items[number]))
        .update({{"group", number},
                 {"cause", cause},
                 {"first_era", group.first_era},
                 {"last_era", group.last_era},
                 {"first_pulse", group.pulses.begin.value},
                 {"last_pulse", group.pulses.end.value - 1},
                 {"batches", group.batches},
                 {"events", group.events},
                 {"taken_ns", group.taken_ns}});
    const std::time_t taken = group.taken_ns / 1'000'000'000;
    table +=
        fmt::format(kRow, number, cause,
                    group.first_era == group.last_era
                        ? fmt::to_string(group.first_era)
                        : fmt::format("{} to {}", group.first_era, group.last_era),
                    fmt::format("{}-{}", group.pulses.begin, group.pulses.end - 1), group.batches,
                    group.events, taken == 0 ? "" : fmt::format("{:%F %T}", fmt::localtime(taken)));
  }
  const std::string& name = aside.identity().source;
  if (arguments.json) {
    const nlohmann::json all{{"source", name}, {"groups", groups}};
    fmt::print("{}\n", all.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else if (aside.groups().empty()) {
    fmt::print("{} has set nothing aside.\n", name);
  } else {
    fmt::print("{} has set these aside:\n{}", name, table);
  }
  return tell_of_damage(aside) ? 1 : 0;
}

BatchCount count_chosen(AsideBatches& aside, const SpoolArguments& arguments) {
  BatchCount chosen;
  aside.walk([&](const AsideFound& found) {
    for (const AsideBatches::Found& one : found) {
      if (arguments.chooses(one)) chosen.add(one.record);
    }
  });
  if (chosen.batches == 0 && !aside.groups().empty()) {
    throw Error("no batch is in that group and those pulses: see `halvard spool list`");
  }
  return chosen;
}

int send_aside(const cluster::Cluster& cluster, const SpoolArguments& arguments) {
  AsideBatches aside(arguments.directory);
  const BatchCount chosen = count_chosen(aside, arguments);
  const std::string& label = aside.identity().source;
  const size_t slash = label.find('/');
  shell::RealEnv env("source", cluster.network());
  source::LateSender sender(
      env, ingest_addresses(cluster.facility.instrument(label.substr(0, slash))),
      {label.substr(slash + 1), aside.identity().id, arguments.era, arguments.are_new});
  // By error, which is empty for the batches that are saved.
  std::map<std::string, BatchCount> fates{{"", {}}};
  {
    ProgressBar bar;
    aside.walk([&](AsideFound& found) {
      for (AsideBatches::Found& one : found) {
        if (!arguments.chooses(one)) continue;
        sender.send(one.record, [&fates, &one](const std::string& error) {
          fates[error].add(one.record);
          one.is_done = error.empty();
        });
      }
      env.run_until([&] {
        bar.show(fates[""].batches, chosen.batches, "batches saved");
        return sender.is_idle();
      });
    });
  }
  for (const auto& [error, count] : fates) {
    if (error.empty()) {
      fmt::print("Saved {} as late.\n", count.words());
    } else {
      fmt::print(stderr, "Kept {}, each because {}.\n", count.words(), error);
    }
  }
  if (fates.contains(std::string(kMayRepeat))) {
    fmt::print(stderr, "If you know that their events are not saved already, add --new.\n");
  }
  return tell_of_damage(aside) || fates.size() > 1 ? 1 : 0;
}

int discard_aside(const SpoolArguments& arguments) {
  AsideBatches aside(arguments.directory);
  const BatchCount chosen = count_chosen(aside, arguments);
  if (!arguments.yes && chosen.batches > 0)
    confirm(fmt::format("Discard {}?", chosen.words()), "discarded");
  BatchCount discarded;
  aside.walk([&](AsideFound& found) {
    for (AsideBatches::Found& one : found) {
      // The source may have set more aside since the question.
      one.is_done = arguments.chooses(one) && discarded.batches < chosen.batches;
      if (one.is_done) discarded.add(one.record);
    }
  });
  fmt::print("Discarded {}.\n", discarded.words());
  return tell_of_damage(aside) ? 1 : 0;
}

Action define_spool(CLI::App& command) {
  const auto arguments = std::make_shared<SpoolArguments>();
  command.require_subcommand(1);
  CLI::App* const list = command.add_subcommand("list", "Show them, in groups");
  CLI::App* const send = command.add_subcommand("send", "Save their events as late ones");
  CLI::App* const discard = command.add_subcommand("discard", "Delete them for good");
  for (CLI::App* verb : {list, send, discard}) {
    verb->add_option("DIR", arguments->directory, "The spool's directory")->required();
  }
  list->add_flag("--json", arguments->json, "Print JSON, with any readings and pulses in full");
  for (CLI::App* verb : {send, discard}) {
    verb->add_option("--group", arguments->group, "Only this group of the list");
    verb->add_option("--from", arguments->from, "Only from this pulse on")->type_name("PULSE");
    verb->add_option("--through", arguments->through, "Only up to this pulse")->type_name("PULSE");
  }
  send->add_option("--era", arguments->era, "The era that they are of, where that is doubtful");
  send->add_flag("--new", arguments->are_new,
                 "Declare that they repeat none of the events that their pulses hold");
  discard->add_flag("--yes", arguments->yes, "Do not ask");
  return [=, load = cluster_option(*send)] {
    if (send->parsed()) return send_aside(load(), *arguments);
    return list->parsed() ? list_aside(*arguments) : discard_aside(*arguments);
  };
}

const Subcommand kSpool("spool", "List or send the batches that a spool has set aside",
                        define_spool);

}  // namespace
}  // namespace halvard::cli
