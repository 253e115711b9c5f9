// Plays one scene in headless Chromium, by keyboard alone. browser_test.go starts it.
/* global document */
const assert = require('node:assert/strict');
const { once } = require('node:events');
const { chromium } = require('playwright-core');

const [scene, executablePath, url, ...tokens] = process.argv.slice(2);
const screens = { narrow: { width: 375, height: 700 }, wide: { width: 1180, height: 700 } };

// Presses Tab until the control has the focus, which proves that it can be reached.
async function tabTo(page, control) {
  await control.waitFor();
  for (let presses = 0; !await control.evaluate((e) => e === document.activeElement); presses++) {
    assert(presses < 100, `Tab never reaches ${control}`);
    await page.keyboard.press('Tab');
  }
}

async function press(page, control, key = 'Enter') {
  await tabTo(page, control);
  await page.keyboard.press(key);
}

async function fill(page, label, text) {
  await tabTo(page, page.getByLabel(label));
  await page.keyboard.type(text);
}

async function signIn(page, token) {
  await fill(page, 'Your token', token);
  await page.keyboard.press('Enter');
}

const see = (within, text) => within.getByText(text).first().waitFor();
const button = (within, name) => within.getByRole('button', { name });
const link = (within, name) => within.getByRole('link', { name, exact: true }).first();

// Waits for the test to do something to the cell.
async function cue(name) {
  console.log(name);
  await once(process.stdin, 'data');
}

// Checks that the page fits each screen. With SCREENSHOTS set to a folder, it saves a picture of each there.
async function look(page, name) {
  assert.doesNotMatch(await page.innerText('body'), /undefined|NaN|Invalid Date|\[object/);
  for (const [screen, size] of Object.entries(screens)) {
    await page.setViewportSize(size);
    if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}-${screen}.png`, fullPage: true, caret: 'initial' });
    const overflowing = await page.locator('html, dialog, .card').evaluateAll((all) => all.filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.className || e.tagName));
    assert.deepEqual(overflowing, [], `${name} is too wide for a ${screen} screen`);
  }
}

// A page may ask nothing of another replica but whether it serves, and shows that one no token.
function isAllowed(page, request) {
  const asked = new URL(request.url());
  if (request.isNavigationRequest() || asked.origin === new URL(page.url()).origin) return true;
  return asked.pathname === '/console/serving' && !request.headers().authorization;
}

async function play(scenes) {
  const browser = await chromium.launch({ executablePath, args: ['--disable-gpu', '--disable-quic'] });
  const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: screens.wide });
  const faults = [];
  page.on('pageerror', (error) => faults.push(error.message));
  page.on('console', (message) => /Content Security Policy|Trusted/.test(message.text()) && faults.push(message.text()));
  page.on('request', (request) => isAllowed(page, request) || faults.push(`asked for ${request.url()}`));
  try {
    await page.goto(`${url}/console`);
    await scenes[scene](page, ...tokens);
    assert.deepEqual(faults, []);
  } catch (error) {
    console.error(error, faults, await page.innerText('body'));
    process.exitCode = 1;
  }
  await browser.close();
  process.stdin.destroy();
}

module.exports = { button, cue, fill, link, look, play, press, see, signIn, url };
