#pragma once

#include <map>
#include <mutex>

#include "platform/network.hpp"
#include "platform/own_shelf.hpp"

namespace halvard::shell {

/// The real `Shelf`. An owner says which shelf is its own in a symbolic link beside its socket, and
/// a reader opens that through /proc. It maps only the head, and has the kernel copy the bytes: see
/// journal/bytes-land-once.md.
class MachineShelves final : public Shelf {
 public:
  /// How often it lets go of the shelves of processes that have ended.
  static constexpr Duration kSweepInterval = 5s;

  /// Both outlive it.
  MachineShelves(Env& env, const Network& network) : env_(env), network_(network) {}

  std::optional<ShelfPlace> put(std::span<const Bytes> parts) override;
  void post(uint64_t key, const ShelfPlace& place) override;
  bool is_near(const Address& process) override { return !sign_of(process).empty(); }
  std::optional<ShelfPlace> find(const Address& owner, uint64_t key) override;
  std::optional<Bytes> read(std::span<const ShelfPlace> places) override;

 private:
  struct Opened {
    Descriptor file;
    std::shared_ptr<const ShelfHead> head;
  };
  struct Owner {
    std::filesystem::path sign;
    uint64_t shelf = 0;
    /// Without a sign, it is taken to be on another machine until then.
    Instant far_until;
  };

  /// The symbolic link of a process, or nothing if that is on another machine.
  std::filesystem::path sign_of(const Address& process) const;
  /// Null if it is gone.
  const Opened* open(uint64_t shelf);
  std::optional<ShelfPlace> find_in(uint64_t shelf, uint64_t key);
  void sweep_later();

  Env& env_;
  const Network& network_;
  std::once_flag signed_;
  std::map<Address, Owner> owners_;
  std::map<uint64_t, Opened> opened_;
  Pending sweep_;
};

}  // namespace halvard::shell
