#include "storage/log/chain_editor.hpp"

#include <algorithm>

#include "runtime/durations.hpp"

namespace halvard::log {
namespace {

constexpr const char* kNoEtcd = "etcd does not answer";

}  // namespace

ChainEditor::ChainEditor(Env& env, const std::string& stream) : env_(env) {
  view_.chain.stream = stream;
}

void ChainEditor::read(std::function<void()> done) {
  step_ = env_.meta().get(chain_key(chain().stream),
                          [this, done = std::move(done)](const std::optional<MetaValue>& value) {
                            if (value) take(*value);
                            if (!value) trouble_ = kNoEtcd;
                            done();
                          });
}

void ChainEditor::edit(Change change, std::function<void(bool)> done) {
  change_ = std::move(change);
  done_ = std::move(done);
  retry_delay_ = {};
  step_ = env_.after({}, [this] { attempt(); });
}

void ChainEditor::learn(const View& view) {
  if (view.chain.stream == chain().stream) view_.merge(view);
}

void ChainEditor::attempt() {
  const std::string key = chain_key(chain().stream);
  if (!revision_) {
    step_ = env_.meta().get(key, [this](const std::optional<MetaValue>& value) {
      value ? on_value(*value) : retry(kNoEtcd);
    });
    return;
  }
  Chain proposed = chain();
  if (!change_(proposed)) {
    // Only a swap would have shown that the chain is out of date, so the next edit reads it again.
    revision_.reset();
    finish(false);
    return;
  }
  ++proposed.version;
  step_ =
      env_.meta().swap(key, *revision_, store_view({.chain = proposed}),
                       [this, proposed](const SwapResult& result) { on_swap(result, proposed); });
}

bool ChainEditor::take(const MetaValue& value) {
  const std::optional<View> view = value.revision == 0 ? View() : load_view(value.value);
  if (view) learn(*view);
  revision_ = view ? std::optional(value.revision) : std::nullopt;
  return view.has_value();
}

void ChainEditor::on_value(const MetaValue& value) {
  if (take(value)) return attempt();
  retry("its record in etcd is damaged, or comes from a newer version of Halvard");
}

void ChainEditor::on_swap(const SwapResult& result, Chain proposed) {
  switch (result.outcome) {
    case SwapResult::kSwapped:
      revision_ = result.current.revision;
      learn({.chain = std::move(proposed)});
      finish(true);
      return;
    case SwapResult::kConflict:
      on_value(result.current);
      return;
    case SwapResult::kUnknown:
      retry(kNoEtcd);
      return;
  }
}

void ChainEditor::retry(std::string trouble) {
  trouble_ = std::move(trouble);
  retry_delay_ = std::clamp(2 * retry_delay_, kLeastWait / 4, kRetryPause);
  step_ = env_.after(retry_delay_, [this] { attempt(); });
}

void ChainEditor::finish(bool changed) {
  trouble_.clear();
  std::exchange(done_, {})(changed);
}

Pending restore_chain(Env& env, const Chain& chain, const std::vector<MetaValue>& listed) {
  const std::string key = chain_key(chain.stream);
  const auto found = std::ranges::find(listed, key, &MetaValue::key);
  const std::optional<View> stored = found == listed.end() ? View() : load_view(found->value);
  if (!stored || !chain.newer_than(stored->chain)) return {};
  return env.meta().swap(key, found == listed.end() ? 0 : found->revision,
                         store_view({.chain = chain}), [](const SwapResult& /*result*/) {});
}

}  // namespace halvard::log
