#include "pipeline/frames/checkpointer.hpp"

namespace halvard {
namespace {

constexpr Duration kCheckpointPace = 500ms;
/// A save is skipped while another is under way, or may fail.
constexpr uint64_t kTurnsPerRetry = 4;

class Checkpointer {
 public:
  Checkpointer(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument)
      : env_(env), follower_(env, log, blobs, instrument, {}) {
    rest(kCheckpointPace / 5);
  }

 private:
  void rest(Duration time) {
    resting_ = env_.after(time, [this] {
      rest(kCheckpointPace);
      const Offset next = follower_.frame_state().next;
      if (next != std::exchange(seen_, next) || ++idle_turns_ % kTurnsPerRetry == 0)
        follower_.checkpoint();
    });
  }

  Env& env_;
  Follower follower_;
  Offset seen_;
  uint64_t idle_turns_ = 0;
  Pending resting_;
};

}  // namespace

std::shared_ptr<void> keep_checkpointing(Env& env, log::Client& log, blobs::Client& blobs,
                                         const Instrument& instrument) {
  return std::make_shared<Checkpointer>(env, log, blobs, instrument);
}

}  // namespace halvard
