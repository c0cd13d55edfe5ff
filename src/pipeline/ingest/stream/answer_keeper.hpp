#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "pipeline/ingest/orders/kept_answers.hpp"
#include "pipeline/ingest/state/state.hpp"
#include "storage/blobs/client.hpp"
#include "storage/log/client.hpp"

namespace halvard::ingest {

/// Carries a stream's `KeptAnswers` from one writer to the next. Their pages leave the log, so it
/// also keeps a copy with the log nodes, for when no archive answers.
class AnswerKeeper {
 public:
  /// `on_restored` is called whenever more of them are known.
  AnswerKeeper(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
               SourceIndex source, std::function<void()> on_restored);

  /// A writer has opened at `next`. The first two last until `close`.
  void open(KeptAnswers& kept, const StreamState& state, Offset next);
  void close();
  /// Both fill in what is missing, and whichever is first wins.
  void read_pages();
  void fetch_copy();
  bool is_reading() const { return reader_ != nullptr; }
  void on_committed(Offset end);

 private:
  void fetch_copy_of(Offset page);
  void copy();
  std::string copy_name() const { return instrument_.name + "/answers"; }

  Env& env_;
  log::Client& log_;
  blobs::Client& blobs_;
  const Instrument& instrument_;
  SourceIndex source_;
  std::function<void()> on_restored_;
  /// Both null while no writer is open.
  KeptAnswers* kept_ = nullptr;
  const StreamState* state_ = nullptr;
  Offset committed_;
  std::unique_ptr<log::Reader> reader_;
  /// The entry of the newest page that it has copied, or is copying.
  std::optional<Offset> copied_;
  Pending copying_;
  Pending fetching_copy_;
};

}  // namespace halvard::ingest
