#pragma once

// Writes an NXevent_data as its events come.

#include <algorithm>
#include <functional>
#include <map>

#include "adapters/nexus/hdf5.hpp"
#include "model/instrument/event_distributor.hpp"

namespace halvard::nexus {

inline constexpr size_t kChunkEvents = size_t{1} << 17;

/// A dataset that is written a whole chunk at a time, or in one piece if it is shorter than one.
template <class T>
class Column {
 public:
  Column(const char* name, Number stored) : name_(name), stored_(stored) {}

  template <class GetGroup>
  void add(std::span<const T> values, GetGroup group) {
    while (!values.empty()) {
      const size_t count = std::min(values.size(), kChunkEvents - buffer_.size());
      buffer_.insert(buffer_.end(), values.begin(), values.begin() + count);
      values = values.subspan(count);
      if (buffer_.size() < kChunkEvents) return;
      if (!dataset_) dataset_ = group().add_dataset(name_, stored_, {0}, kChunkEvents);
      dataset_->append(buffer_);
      buffer_.clear();
    }
  }

  Node finish(const Node& group) {
    if (!dataset_) return group.add(name_, buffer_, {buffer_.size()}, stored_);
    dataset_->append(buffer_);
    return *dataset_;
  }

 private:
  const char* name_;
  Number stored_;
  std::vector<T> buffer_;
  std::optional<Node> dataset_;
};

/// Under which pulse some events are listed.
struct Listing {
  /// A position in the run.
  size_t pulse = 0;
  /// Whether they have another stamp or longer times than their source gave them, and if so which.
  bool is_moved = false;
  uint64_t stamp_id = 0;
  int64_t added_ns = 0;

  auto operator<=>(const Listing&) const = default;
};

/// The fields of an NXevent_data. Its group is made when it is first needed.
class EventGroup {
 public:
  EventGroup(std::function<Node()> make_group, bool has_ids, Number id_type = Number::kUint32)
      : make_group_(std::move(make_group)), has_ids_(has_ids), ids_("event_id", id_type) {}

  uint64_t events() const { return events_; }

  /// `pulse` is a position in the run, and never falls.
  void add(size_t pulse, std::span<const uint32_t> ids, std::span<const int32_t> tofs_ns) {
    index_.resize(pulse + 1, events_);
    events_ += tofs_ns.size();
    if (has_ids_) ids_.add(ids, [this] { return group(); });
    tofs_.add(tofs_ns, [this] { return group(); });
  }

  /// Keeps events until their pulse is released, so that they may come in any order.
  void hold(const Listing& listing, std::span<const uint32_t> ids,
            std::span<const int32_t> tofs_ns) {
    EventList& held = held_[listing];
    held.ids.insert(held.ids.end(), ids.begin(), ids.end());
    held.tofs_ns.insert(held.tofs_ns.end(), tofs_ns.begin(), tofs_ns.end());
  }

  void release_before(size_t pulse) {
    for (; !held_.empty() && held_.begin()->first.pulse < pulse; held_.erase(held_.begin())) {
      const auto& [listing, events] = *held_.begin();
      if (listing.is_moved) {
        moved_.insert(moved_.end(),
                      {static_cast<int64_t>(listing.stamp_id), static_cast<int64_t>(events_),
                       std::ssize(events.tofs_ns), listing.added_ns});
      }
      add(listing.pulse, events.ids, events.tofs_ns);
    }
  }

  /// As the rows of `kMovedEvents`.
  const std::vector<int64_t>& moved() const { return moved_; }

  /// All groups link to one `event_time_zero`, which the first writes.
  void finish(const std::vector<uint64_t>& times_ns, std::optional<Node>& times) {
    index_.resize(times_ns.size(), events_);
    if (has_ids_) ids_.finish(group());
    tofs_.finish(group()).set("units", "ns");
    group().add("event_index", index_);
    if (times) return group().add_link("event_time_zero", *times);
    // With a `start` beside the `offset`, scippnexus would load these as plain integers.
    times = group()
                .add("event_time_zero", times_ns)
                .set("units", "ns")
                .set("offset", "1970-01-01T00:00:00Z");
  }

  Node group() {
    if (!group_) group_ = make_group_();
    return *group_;
  }

 private:
  std::function<Node()> make_group_;
  bool has_ids_;
  std::optional<Node> group_;
  Column<uint32_t> ids_;
  Column<int32_t> tofs_{"event_time_offset", Number::kInt32};
  std::vector<uint64_t> index_;
  std::map<Listing, EventList> held_;
  std::vector<int64_t> moved_;
  uint64_t events_ = 0;
};

}  // namespace halvard::nexus
