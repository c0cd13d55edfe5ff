#include "platform/link_threads.hpp"

#include <pthread.h>

namespace halvard::shell {

LinkThreads::LinkThreads(size_t count) : threads_(count) {
  for (Thread& each : threads_) {
    each.thread = std::thread([&each] {
      ::pthread_setname_np(::pthread_self(), "links");
      while (!each.stopped) each.loop.step();
    });
  }
}

Loop& LinkThreads::next() {
  threads_.splice(threads_.end(), threads_, threads_.begin());
  return threads_.back().loop;
}

void LinkThreads::stop() {
  for (Thread& each : threads_) {
    if (!each.thread.joinable()) continue;
    each.loop.post([&each] { each.stopped = true; });
    each.thread.join();
  }
}

}  // namespace halvard::shell
