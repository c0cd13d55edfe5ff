import { defineConfig } from "vite";

export default defineConfig({
  base: "./",
  // Nothing is inlined, so that the page runs under a policy that allows only its own files.
  build: { target: "es2022", assetsInlineLimit: 0, modulePreload: false },
});
