#include "adapters/nexus/contents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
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

bool is_private(const std::string& name) {
  return name.starts_with('_') || name.starts_with('.');
}

bool has_place(const Node& component) {
  return component.has("depends_on") || component.has("distance");
}

class Walk {
 public:
  Walk(const Node& entry, const Note& note)
      : contents_{entry}, note_(note), exported_(is_export(entry)) {
    visit(entry, "", 0);
    contents_.source = moderators_.empty() ? choose(neutron_sources(), "source")
                                           : choose(moderators_, "moderator");
    contents_.sample = choose(samples_, "sample");
    contents_.sample_is_in_doubt = !contents_.sample && std::ranges::any_of(samples_, has_place);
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
    if (depth > kMaxDepth)
      return note_(fmt::format("{} lies too deep, and is left out", group.path()));
    const std::string kind = group.attribute("NX_class");
    // A log among transformations is a motor that moves a component, not a sensor.
    if (kind == "NXtransformations") return;
    // Nor are those in an export's history.
    if (exported_ && depth == 1 && group.name() == kHistory && kind == "NXcollection") return;
    if (kind.starts_with("NX") && std::ranges::count(kContainers, kind) == 0) component = kind;
    // An export's other groups hold things that users named, maybe as a field of events.
    if (!exported_ || kind == "NXevent_data" || kind == "NXmonitor") add_events(group, component);
    if (!seen_.insert(identity_of(group)).second) return;
    if (kind == "NXlog" || (kind.empty() && group.has("value"))) contents_.logs.push_back(group);
    if (kind == "NXdetector") contents_.detectors.push_back(group);
    if (kind == "NXmoderator" && has_place(group)) moderators_.push_back(group);
    if (kind == "NXsource") sources_.push_back(group);
    if (kind == "NXsample") samples_.push_back(group);
    if (kind == "NXinstrument") contents_.instrument = group;
    for (const std::string& name : group.names()) {
      const std::optional<Node> child = open(group, name);
      if (!child || !child->is_group()) continue;
      if (!exported_ && is_private(name)) {
        note_(fmt::format("{} is private to the file's writer, and is left out", child->path()));
      } else {
        visit(*child, component, depth + 1);
      }
    }
  }

  /// Whoever needs one that cannot be opened asks for it by name, and fails then.
  std::optional<Node> open(const Node& group, const std::string& name) try {
    return group.find(name);
  } catch (const Unreadable& fault) {
    note_(fault.what());
    contents_.unreadable.emplace(name, fault.what());
    return std::nullopt;
  }

  /// Those that say so, or else those that name no probe. The others are accelerators and the like.
  std::vector<Node> neutron_sources() const {
    std::vector<Node> stated;
    std::vector<Node> unstated;
    for (const Node& source : sources_) {
      const std::optional<Node> field = source.find("probe");
      const std::string probe = field ? field->text() : "";
      if (boost::istarts_with(probe, "neutron")) stated.push_back(source);
      if (probe.empty()) unstated.push_back(source);
    }
    const std::vector<Node>& chosen = stated.empty() ? unstated : stated;
    if (std::ranges::none_of(chosen, has_place) && std::ranges::any_of(sources_, has_place))
      note_("a position is left out: no NXsource that has one is the source of neutrons");
    return chosen;
  }

  /// Of several that have places, only the usual name says which is meant.
  std::optional<Node> choose(std::vector<Node> groups, std::string_view usual) const {
    if (groups.size() > 1) std::erase_if(groups, std::not_fn(has_place));
    if (groups.size() <= 1) return groups.empty() ? std::nullopt : std::optional(groups.front());
    std::vector<std::string> paths;
    std::ranges::transform(groups, std::back_inserter(paths), &Node::path);
    std::erase_if(groups, [&](const Node& group) { return group.name() != usual; });
    note_(fmt::format(
        "each of {} may be the {}; {}", fmt::join(paths, ", "), usual,
        groups.size() == 1 ? groups.front().path() + " is taken" : "its position is left out"));
    return groups.size() == 1 ? std::optional(groups.front()) : std::nullopt;
  }

  Contents contents_;
  const Note& note_;
  bool exported_;
  std::vector<Node> moderators_;
  std::vector<Node> sources_;
  std::vector<Node> samples_;
  std::map<uint64_t, Node> files_;
  std::set<std::pair<uint64_t, uint64_t>> seen_;
  /// Positions in `event_groups`, by the identity of their times of flight.
  std::map<std::pair<uint64_t, uint64_t>, size_t> events_;
};

}  // namespace

void Contents::require_readable(std::string_view name) const {
  if (const auto found = unreadable.find(name); found != unreadable.end())
    throw Unreadable("{}", found->second);
}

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
    if (entry.empty() ? is_private(name) : name != entry && "/" + name != entry) continue;
    std::optional<Node> group;
    try {
      group = root.find(name);
    } catch (const Unreadable& fault) {
      note(fault.what());
    }
    if (!group || !group->is_group()) continue;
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
