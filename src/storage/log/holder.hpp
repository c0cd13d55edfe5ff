#pragma once

#include <functional>
#include <map>
#include <string>

#include "storage/log/reader_service.hpp"

namespace halvard::log {

/// A log node's streams and the rules for changing them: what it accepts, acknowledges and fences.
/// All that it promises a writer is kept in memory only, and lapses with its boot. But it
/// takes no entry before its disk has the chain, without which an emptied etcd would hide the
/// entry.
class Holder final : public ServedStreams {
 public:
  using Answer = std::function<void(const Stored&)>;

  struct Stream {
    Replica replica;
    /// Both as in `Holdings`.
    Epoch found;
    std::optional<Succession> succession;
    bool unsaved = false;
    /// The epoch in which a chain that is durable here has this node as a member.
    std::optional<Epoch> noted;
    bool noting = false;
    /// Those that wait for that.
    std::vector<std::pair<Run, Answer>> early;
    Pending release;
  };

  /// `on_advance` is told of each stream whose chain, commit point or release point has changed.
  Holder(Env& env, store::Store& store, std::function<void(const View&)> on_advance);

  ~Holder() override { save(); }
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;

  Env& env() override { return env_; }
  store::Store& store() override { return store_; }
  const Replica& replica(const std::string& stream) override { return open(stream).replica; }
  Pong status() const override;
  bool is_archive() const override { return false; }

  const std::map<std::string, Stream>& streams() const { return streams_; }
  uint64_t bytes_stored() const { return bytes_stored_; }

  void learn(const View& view);
  void succeed(const std::string& stream, const Succession& succession) {
    open(stream).succession = succession;
  }
  /// `answer` may be called at once. If the disk takes only some of a run, it is called for each
  /// part.
  void append(Run request, Answer answer);
  void copy(Copy request, Answer answer);
  void commit(const Commit& commit);
  Holdings fence(const Fence& request);
  void release(const std::string& name, Offset end);
  /// Gives up what the views say is archived. Call it again and again: a late write, or a restart
  /// of the store, may bring such entries back.
  void trim();

 private:
  Stream& open(const std::string& stream);
  /// Releases the entries before `woken`, or a later one that wakes, and the rest after a while.
  void publish(Stream& stream, Offset woken = {}, Duration held = {});
  void save();
  void note_membership(Stream& stream);
  Stored refusal_of(const Run& request) const;
  void write(Run run, Answer answer);

  Env& env_;
  store::Store& store_;
  std::function<void(const View&)> on_advance_;
  uint64_t boot_;
  bool failed_ = false;
  uint64_t bytes_stored_ = 0;
  std::map<std::string, Stream> streams_;
  Pending save_;
  /// The store's callbacks cannot be cancelled, and may come after this is gone.
  std::shared_ptr<void> life_ = std::make_shared<bool>();
};

}  // namespace halvard::log
