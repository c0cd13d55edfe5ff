#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "adapters/nexus/hdf5.hpp"

namespace halvard::nexus {

/// Tells the user of something that was inferred or left out.
using Note = std::function<void(const std::string&)>;

/// One set of events, however many groups link to it.
struct EventGroupPlace {
  /// Of those groups, the one that says most about where the events came from.
  Node group;
  /// The class of the part of the instrument that it is or is in, such as NXdetector. May be empty.
  std::string component;
  std::vector<std::string> paths;
};

/// What is in one NXentry, wherever its writer put it. Each object is listed once.
struct Contents {
  Node entry;
  std::vector<EventGroupPlace> event_groups;
  std::vector<Node> logs;
  std::vector<Node> detectors;
  /// The NXmoderator, or else the NXsource of neutrons.
  std::optional<Node> source;
  std::optional<Node> sample;
  /// Whether there is none because several have places.
  bool sample_is_in_doubt = false;
  std::optional<Node> instrument;
  /// What cannot be opened, by its name, and why.
  std::map<std::string, std::string, std::less<>> unreadable;

  /// Throws `Unreadable` if something of this name is, so that it does not pass for absent.
  void require_readable(std::string_view name) const;
};

/// Without a name, the file must have exactly one entry with events.
Contents list_contents(const std::filesystem::path& file, const std::string& entry,
                       const Note& note);

/// The first of these that the group has.
std::optional<Node> find_any(const Node& group, std::initializer_list<const char*> names);
std::optional<Node> time_offsets_of(const Node& group);
std::optional<Node> event_ids_of(const Node& group);
/// The ids that a detector's events carry.
std::optional<Node> pixel_numbers_of(const Node& detector);
/// The NXmonitor that a group of events is, is in, or is named after as in `monitor_1_events`.
/// Failing that, the group itself if it is called a monitor. An NXdetector's own events have none.
std::optional<Node> monitor_of(const Node& group);
std::string without_events_suffix(std::string name);
/// Throws `Error` unless a group of events has these numbers.
Node required_field(const Node& group, const char* name);

/// A name that passes `check_name`, from a group's own or from any text.
std::string name_of(const Node& group);
std::string plain_name(std::string text);

}  // namespace halvard::nexus
