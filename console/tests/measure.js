// Times the console on a large list, five times. Creates the data unless it exists.
//
//   node tests/measure.js branches|tenants COUNT [ROUND_TRIP_MILLIS MEGABITS_PER_SECOND]

import {
  adminToken,
  callApi,
  createLargeTenant,
  createPage,
  createTenant,
  launchBrowser,
  runConcurrently,
  signIn,
} from "./support.js";

const RUN_COUNT = 5;
const kind = process.argv[2];
const [count, latency = 0, megabitsPerSecond] = process.argv.slice(3).map(Number);
const tenant = `${kind}-${count}`;

/** Runs in the page. Each time ends with the frame that shows the result. */
async function measureView(/** @type {string} */ route) {
  const waitForFrame = () => new Promise((done) => requestAnimationFrame(() => setTimeout(done)));
  /** @param {() => unknown} isDone @param {number} start */
  const measureUntil = async (isDone, start) => {
    do await waitForFrame();
    while (!isDone());
    return Math.round(performance.now() - start);
  };
  /** @param {() => void} runAction */
  const measureAction = (runAction) => {
    const start = performance.now();
    runAction();
    return measureUntil(() => true, start);
  };
  let longestTask = 0;
  new PerformanceObserver((tasks) => {
    longestTask = Math.max(longestTask, ...tasks.getEntries().map((task) => task.duration));
  }).observe({ type: "longtask" });

  const start = performance.now();
  location.hash = route;
  const firstRows = await measureUntil(() => document.querySelector(".rows .row"), start);
  const complete = await measureUntil(() => document.querySelector("[aria-busy=false]"), start);
  const [list, input] = [document.querySelector(".rows"), document.querySelector("input")];
  if (!list || !input) throw new Error(`the route ${route} has no list`);
  const [scroll, search] = [
    await measureAction(() => list.dispatchEvent(new KeyboardEvent("keydown", { key: "End" }))),
    await measureAction(() =>
      Object.assign(input, { value: "1" }).dispatchEvent(new Event("input")),
    ),
  ];
  return { firstRows, complete, longestTask, scroll, search };
}

const isPresent = await callApi("GET", `/v1/tenants/${tenant}`).catch(() => false);
if (!isPresent && kind === "branches") await createLargeTenant(tenant, count);
if (!isPresent && kind === "tenants") {
  await runConcurrently(count, (index) => createTenant(`${kind}-${index + 1}`));
}
const browser = await launchBrowser();
const results = [];
while (results.length < RUN_COUNT) {
  const page = await createPage(browser);
  await signIn(page, adminToken, "#/cluster");
  if (megabitsPerSecond) {
    const session = await page.context().newCDPSession(page);
    const bytesPerSecond = (megabitsPerSecond * 1e6) / 8;
    await session.send("Network.emulateNetworkConditions", {
      offline: false,
      latency,
      downloadThroughput: bytesPerSecond,
      uploadThroughput: bytesPerSecond,
    });
  }
  const route = kind === "tenants" ? "#/tenants" : `#/tenants/${tenant}/branches`;
  results.push(await page.evaluate(measureView, route));
  await page.close();
}
console.table(results);
await browser.close();
