#pragma once

#include <memory>
#include <optional>

#include "pipeline/ingest/connections/intake.hpp"

namespace halvard::ingest {

/// One source on one link, from its `Open` until it is dropped. It establishes the session and
/// joins, and then leaves the parcels to an `Intake`.
class Connection final : public Stream::Guest {
 public:
  /// All three references outlive it.
  Connection(const Context& context, Link& link, Stream& stream, SourceIndex source,
             const source::Open& open);
  ~Connection() override;
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  void take(source::Parcel parcel);
  source::Pong pong() const;
  void on_timing();
  /// A source whose stripes have changed is made to open again, and so learns of them.
  void on_roster_change();

  void on_progress() override;
  void on_dropped() override;
  bool prompt(source::Tick tick) override;
  void ask(source::AskPresent question) override;

 private:
  enum class Phase { kOpening, kConfirming, kJoining, kSending, kOver };

  void confirm();
  /// Names the life that a new one would replace.
  void challenge();
  void admit();
  void welcome();
  /// Has the source open again.
  void drop();
  void reject(std::string reason);
  void leave();

  const Context& context_;
  Link& link_;
  Stream& stream_;
  SourceIndex source_;
  source::Open open_;
  /// Whether the writer was made for this `Open`, and so is newer than any that the source has
  /// used.
  bool fresh_writer_;
  Phase phase_ = Phase::kOpening;
  Offset confirmed_by_;
  Pending previewing_;
  std::unique_ptr<WriterFinder::Errand> joining_;
  /// The one that the source was given.
  std::optional<pieces::Layout> layout_;
  std::optional<Intake> intake_;
};

}  // namespace halvard::ingest
