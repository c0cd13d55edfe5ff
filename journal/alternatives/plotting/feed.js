// The same traffic for both pages: a 512 x 512 image, a 2,048-bin spectrum with error bars and a
// 600-point rate, all new ten times a second.
export const side = 512, bins = 2048, points = 600;
const noisy = (length, mean) =>
  Float32Array.from({ length }, (_, i) => Math.round(mean(i) * (0.8 + 0.4 * Math.random())) + 1);
const frames = Array.from({ length: 8 }, () => {
  const spectrum = noisy(bins, (i) => 1000 + 900 * Math.sin(i / 20));
  return {
    image: noisy(side * side, (i) => 50 + 45 * Math.sin(Math.hypot(i % side, i / side) / 15)),
    spectrum,
    errors: spectrum.map(Math.sqrt),
    rate: noisy(points, () => 4e7),
  };
});

// Offers a frame every 100 ms, and counts those that reach an animation frame of their own.
export function feed(draw) {
  const stats = (window.stats = { painted: 0, first: 0 });
  let offered = 0, waiting = false;
  const next = () => {
    draw(frames[offered++ % frames.length]);
    if (waiting) return;
    waiting = true;
    requestAnimationFrame(() => requestAnimationFrame(() => {
      waiting = false;
      stats.painted++;
      stats.first ||= performance.now();
    }));
  };
  next();
  setInterval(next, 100);
}
