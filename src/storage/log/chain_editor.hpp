#pragma once

#include <functional>
#include <optional>
#include <string>

#include "storage/log/chain.hpp"

namespace halvard::log {

/// Changes one stream's chain by compare-and-swap, through conflicts and outages.
///
/// A change always starts from the newest chain known, whether that came from etcd or from a log
/// node. A stale read then only costs a conflict, and a swap repairs an etcd that has lost changes.
class ChainEditor {
 public:
  /// Edits the chain, or returns false to leave it alone. It is called again for each try, and may
  /// find its own earlier edit there, after a swap whose outcome was unknown.
  using Change = std::function<bool(Chain&)>;

  ChainEditor(Env& env, const std::string& stream);

  /// Tries once to read the chain, so that the next edit can begin with its swap.
  void read(std::function<void()> done);
  /// Replaces any edit under way, whose last try may still take effect, but not after this one.
  /// `done` learns whether the change was made, and may destroy the editor.
  void edit(Change change, std::function<void(bool)> done);
  bool busy() const { return step_.waiting(); }
  void cancel() { step_.cancel(); }

  const View& view() const { return view_; }
  const Chain& chain() const { return view_.chain; }
  void learn(const View& view);
  /// Why the edit is taking long. Empty if it is not.
  const std::string& trouble() const { return trouble_; }

 private:
  void attempt();
  /// Returns false if the value is damaged.
  bool take(const MetaValue& value);
  void on_value(const MetaValue& value);
  void on_swap(const SwapResult& result, Chain proposed);
  void retry(std::string trouble);
  void finish(bool changed);

  Env& env_;
  View view_;
  std::optional<int64_t> revision_;
  Change change_;
  std::function<void(bool)> done_;
  std::string trouble_;
  Duration retry_delay_{};
  Pending step_;
};

/// Gives `chain` back to etcd if `listed`, a recent listing of all chains, lacks it or has an older
/// one. If the listing was only stale, the swap meets a conflict.
Pending restore_chain(Env& env, const Chain& chain, const std::vector<MetaValue>& listed);

}  // namespace halvard::log
