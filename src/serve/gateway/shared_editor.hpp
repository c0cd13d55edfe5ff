#pragma once

#include "cluster/access/cluster.hpp"
#include "pipeline/catalogue/editor.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {

/// A gateway's one editor of an instrument's catalogue, since two would displace each other.
class SharedEditor {
 public:
  /// The references outlive it.
  SharedEditor(Env& env, const cluster::Cluster& cluster, const Instrument& instrument)
      : env_(env), cluster_(cluster), instrument_(instrument) {}

  /// Throws a `Refusal` if too many changes are under way. The result counts as one for as long as
  /// it is held, which should be until the editor has saved the change.
  std::shared_ptr<void> admit(std::string_view what) {
    if (unsaved_.use_count() <= kMaxUnsaved) return unsaved_;
    throw Refusal(Status::kUnavailable, "too many {} wait to be saved. {}", what,
                  editor_ ? editor_->trouble() : "");
  }

  catalogue::Editor& editor() {
    if (!editor_) {
      log_ = log::make_client(env_, cluster_.roster());
      editor_ = std::make_unique<catalogue::Editor>(env_, *log_, instrument_);
    }
    return *editor_;
  }

 private:
  static constexpr int kMaxUnsaved = 32;

  Env& env_;
  const cluster::Cluster& cluster_;
  const Instrument& instrument_;
  /// Null until the first change.
  std::unique_ptr<log::Client> log_;
  std::unique_ptr<catalogue::Editor> editor_;
  std::shared_ptr<bool> unsaved_ = std::make_shared<bool>();
};

}  // namespace halvard::gateway
