#include "runtime/shelf.hpp"

#include "base/planted.hpp"
#include "sim/state.hpp"

namespace halvard::sim {
namespace {

/// Each thing that is put has a turn of its own. Processes without a host share one machine.
class SimShelf final : public Shelf {
 public:
  SimShelf(World::State& world, const Process& process)
      : world_(world), process_(process), id_(++world.last_shelf) {
    world.shelves[id_] = this;
  }
  ~SimShelf() override { world_.shelves.erase(id_); }
  SimShelf(const SimShelf&) = delete;
  SimShelf& operator=(const SimShelf&) = delete;

  std::optional<ShelfPlace> put(std::span<const Bytes> parts) override {
    const Bytes bytes = Bytes::join(parts);
    if (bytes.empty() || bytes.size() > world_.shelf_bytes) return std::nullopt;
    bytes_ += bytes.size();
    while (bytes_ > world_.shelf_bytes) {
      const Item oldest = items_.extract(items_.begin()).mapped();
      bytes_ -= oldest.bytes.size();
      posts_.erase(oldest.key);
    }
    items_[++last_turn_] = {bytes};
    return ShelfPlace{id_, last_turn_, 0, static_cast<uint32_t>(bytes.size())};
  }

  void post(uint64_t key, const ShelfPlace& place) override {
    items_.at(place.turn).key = key;
    posts_[key] = place;
  }

  bool is_near(const Address& process) override {
    const auto placed = world_.hosts.find(process);
    return (placed == world_.hosts.end() ? nullptr : placed->second) == process_.host;
  }

  std::optional<ShelfPlace> find(const Address& owner, uint64_t key) override {
    const auto process = world_.processes.find(owner);
    if (process == world_.processes.end() || !process->second.env || !is_near(owner)) return {};
    const auto& posts = dynamic_cast<SimShelf&>(process->second.env->shelf()).posts_;
    const auto post = posts.find(key);
    return post == posts.end() ? std::nullopt : std::optional(post->second);
  }

  std::optional<Bytes> read(std::span<const ShelfPlace> places) override {
    Rope parts;
    for (const ShelfPlace& place : places) {
      const Bytes* const bytes = item_at(place);
      ++(bytes == nullptr ? world_.counts.places_lost : world_.counts.places_read);
      if (bytes != nullptr) {
        parts.push_back(bytes->slice(place.at, place.size));
      } else if (const auto other = last_read_.find(place.size); other != last_read_.end()) {
        parts.push_back(other->second);
      } else {
        return std::nullopt;
      }
      // Other bytes that are well formed are the worst that an unchecked reader can meet.
      if (planted(Bug::kReusedShelfTrusted)) last_read_[place.size] = parts.back();
    }
    return Bytes::join(parts);
  }

 private:
  struct Item {
    Bytes bytes;
    uint64_t key = 0;
  };

  const Bytes* item_at(const ShelfPlace& place) const {
    const auto shelf = world_.shelves.find(place.shelf);
    if (shelf == world_.shelves.end()) return nullptr;
    const auto& owner = dynamic_cast<const SimShelf&>(*shelf->second);
    const auto item = owner.items_.find(place.turn);
    const bool there = owner.process_.host == process_.host && item != owner.items_.end() &&
                       size_t{place.at} + place.size <= item->second.bytes.size();
    return there ? &item->second.bytes : nullptr;
  }

  World::State& world_;
  const Process& process_;
  uint64_t id_;
  uint64_t last_turn_ = 0;
  std::map<uint64_t, Item> items_;
  size_t bytes_ = 0;
  std::map<uint64_t, ShelfPlace> posts_;
  /// By size.
  std::map<uint32_t, Bytes> last_read_;
};

}  // namespace

std::unique_ptr<Shelf> make_shelf(World::State& world, const Process& process) {
  return std::make_unique<SimShelf>(world, process);
}

}  // namespace halvard::sim
