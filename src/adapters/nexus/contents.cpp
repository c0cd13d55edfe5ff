#include "adapters/nexus/contents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <set>

#include "adapters/nexus/layout.hpp"
#include "base/error.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::nexus {
namespace {

constexpr size_t kMaxDepth = 16;
/// The classes that only hold things, and are no part of an instrument.
constexpr std::array<std::string_view, 9> kContainers{
    "NXentry", "NXsubentry", "NXinstrument", "NXcollection",    "NXdata",
    "NXData",  "NXroot",     "NXevent_data", "NXdetector_group"};

class Walk {
 public:
  Walk(const Node& entry, const Note& note)
      : contents_{entry}, note_(note), exported_(is_export(entry)) {
    visit(entry, "", 0);
  }

  Contents take() { return std::move(contents_); }

 private:
  /// A linked file gets a new number each time that it is opened, so each is kept open.
  std::pair<uint64_t, uint64_t> identity_of(const Node& node) {
    const std::pair<uint64_t, uint64_t> identity = node.identity();
    files_.emplace(identity.first, node);
    return identity;
  }

  /// Writers link one set of events into several groups, or link the group itself.
  void add_events(const Node& group, const std::string& component) {
    const std::optional<Node> offsets = time_offsets_of(group);
    if (!offsets) {
      const std::optional<Node> ids = event_ids_of(group);
      if (ids && ids->size() > 0) group.fail("it has an event_id, but no event_time_offset");
      return;
    }
    std::vector<EventGroupPlace>& all = contents_.event_groups;
    const auto [known, is_new] = events_.emplace(identity_of(*offsets), all.size());
    EventGroupPlace& kept =
        is_new ? all.emplace_back(EventGroupPlace{group, component}) : all[known->second];
    kept.paths.push_back(group.path());
    const auto rank = [](const Node& one, const std::string& its) {
      return std::tuple(one.find("event_index").has_value(), its == "NXmonitor",
                        its == "NXdetector", monitor_of(one).has_value(), !its.empty());
    };
    if (rank(group, component) > rank(kept.group, kept.component)) {
      kept.group = group;
      kept.component = component;
    }
  }

  /// `component` is the class of the nearest group above that is a part of the instrument.
  void visit(const Node& group, std::string component, size_t depth) {
    if (depth > kMaxDepth) return;
    const std::string kind = group.attribute("NX_class");
    // A log among transformations is a motor that moves a component, not a sensor.
    if (kind == "NXtransformations") return;
    if (kind.starts_with("NX") && std::ranges::count(kContainers, kind) == 0) component = kind;
    // An export's other groups hold things that users named, maybe as a field of events.
    if (!exported_ || kind == "NXevent_data" || kind == "NXmonitor") add_events(group, component);
    if (!seen_.insert(identity_of(group)).second) return;
    if (kind == "NXlog" || (kind.empty() && group.find("value"))) contents_.logs.push_back(group);
    if (kind == "NXdetector") contents_.detectors.push_back(group);
    if (kind == "NXmoderator" && find_any(group, {"depends_on", "distance"}))
      contents_.source = group;
    if (kind == "NXsource" && !contents_.source) contents_.source = group;
    if (kind == "NXsample") contents_.sample = group;
    if (kind == "NXinstrument") contents_.instrument = group;
    for (const std::string& name : group.names()) {
      const std::optional<Node> child = group.find(name);
      if (!child) note_(fmt::format("{}/{} is a broken link, and is left out", group.path(), name));
      if (child && child->is_group()) visit(*child, component, depth + 1);
    }
  }

  Contents contents_;
  const Note& note_;
  bool exported_;
  std::map<uint64_t, Node> files_;
  std::set<std::pair<uint64_t, uint64_t>> seen_;
  /// Positions in `event_groups`, by the identity of their times of flight.
  std::map<std::pair<uint64_t, uint64_t>, size_t> events_;
};

}  // namespace

std::optional<Node> find_any(const Node& group, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (std::optional<Node> found = group.find(name)) return found;
  }
  return std::nullopt;
}

std::optional<Node> time_offsets_of(const Node& group) {
  return find_any(group, {"event_time_offset", "event_time_of_flight"});
}

std::optional<Node> event_ids_of(const Node& group) {
  return find_any(group, {"event_id", "event_pixel_id"});
}

std::optional<Node> pixel_numbers_of(const Node& detector) {
  // At ISIS, events carry spectrum numbers.
  return find_any(detector, {"spectrum_index", "detector_number", "pixel_id"});
}

std::string without_events_suffix(std::string name) {
  constexpr std::string_view kSuffix = "_events";
  if (name.ends_with(kSuffix) && name != kSuffix) name.resize(name.size() - kSuffix.size());
  return name;
}

std::optional<Node> monitor_of(const Node& group) {
  const auto is = [](const Node& node, std::string_view kind) {
    return node.attribute("NX_class") == kind;
  };
  Node parent = group.parent();
  if (is(group, "NXmonitor")) return group;
  if (is(parent, "NXmonitor")) return parent;
  const std::string stem = without_events_suffix(name_of(group));
  if (is(group, "NXdetector") || (is(parent, "NXdetector") && stem == name_of(parent)))
    return std::nullopt;
  std::optional<Node> namesake = parent.find(without_events_suffix(group.name()));
  if (namesake && is(*namesake, "NXmonitor")) return namesake;
  return group.name().starts_with("monitor") ? std::optional(group) : std::nullopt;
}

Node required_field(const Node& group, const char* name) {
  const std::optional<Node> field = group.find(name);
  if (!field || !field->holds_numbers()) group.fail(fmt::format("it has events, but no {}", name));
  return *field;
}

std::string plain_name(std::string text) {
  const auto is_plain = [](char letter) {
    return std::isalnum(static_cast<unsigned char>(letter)) != 0;
  };
  text.erase(text.begin(), std::ranges::find_if(text, is_plain));
  std::ranges::replace_if(
      text, [&](char letter) { return !is_plain(letter) && letter != '-' && letter != '.'; }, '_');
  return text.empty() ? "unnamed" : text.substr(0, kMaxNameLength);
}

std::string name_of(const Node& group) {
  const std::string own = group.attribute(kOwnName);
  return plain_name(own.empty() ? group.name() : own);
}

Contents list_contents(const std::filesystem::path& file, const std::string& entry,
                       const Note& note) {
  const Node root = Node::open(file);
  std::vector<Contents> entries;
  std::vector<std::string> names;
  for (const std::string& name : root.names()) {
    const std::optional<Node> group = root.find(name);
    if (!group || !group->is_group() || (!entry.empty() && name != entry && "/" + name != entry))
      continue;
    Contents contents = Walk(*group, note).take();
    if (contents.event_groups.empty()) continue;
    entries.push_back(std::move(contents));
    names.push_back(name);
  }
  if (entries.empty()) {
    throw Error("{} has no events{}: no group holds an event_time_offset", file.string(),
                entry.empty() ? "" : fmt::format(" in an entry '{}'", entry));
  }
  if (entries.size() > 1) {
    throw Error("{} has events in the entries {}; choose one with --entry", file.string(),
                fmt::join(names, ", "));
  }
  return std::move(entries.front());
}

}  // namespace halvard::nexus
