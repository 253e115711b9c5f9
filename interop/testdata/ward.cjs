// The scenes of console_ward_test.go.
const assert = require('node:assert/strict');
const { button, cue, fill, link, look, play, press, see, signIn } = require('./browser.cjs');

const hostile = '<img src=x onerror=alert(1)> & "so_on"';
const row = (page, id) => page.getByRole('row').filter({ has: page.getByRole('rowheader', { name: id, exact: true }) });
const open = (page, id) => press(page, link(row(page, id), id));
const go = (page, name) => press(page, link(page.getByRole('navigation', { name: 'Pages' }), name));
const lacks = async (within, text) => assert.equal(await within.getByText(text).count(), 0, `it shows ${text}`);

async function find(page, label, text) {
  await go(page, 'Orders');
  await see(page.getByRole('heading'), /^Orders$/);
  await fill(page, label, text);
  await page.keyboard.press('Enter');
}

async function act(page, name, why) {
  await press(page, button(page, name));
  await fill(page, 'Why is it', why);
  await look(page, `dialog-${name.split(' ')[0].toLowerCase()}`);
  await page.keyboard.press('Enter');
}

async function told(page, words) {
  await see(page.getByRole('dialog').getByRole('alert'), words);
  await press(page, button(page.getByRole('dialog'), 'Close'));
}

play({
  async ward(page, asha, bo) {
    await signIn(page, asha);
    for (const text of ['Cabinet (2 instances)', 'Nothing needs a person']) await see(page, text);
    await see(page, /Served a second\s*\d/);
    await look(page, 'cell-healthy');

    await go(page, 'Orders');
    await see(page, '4 orders at h017 in the last 24 hours');
    await see(row(page, 'o-102'), 'It interacts with d0010, which order o-101 released');
    await see(row(page, 'o-103'), 'daily total to 5, and the limit is 4');
    await see(row(page, 'o-104'), 'd0099 is not on the formulary');

    await open(page, 'o-103');
    await act(page, 'Override', hostile);
    for (const text of ['Order o-103~o', 'Dispensed', 'Overridden by asha', hostile]) await see(page, text);
    await lacks(page, 'Cancel the order');
    await look(page, 'override');
    await press(page, link(page, 'o-103'));
    await see(page, 'Its override is o-103~o: Dispensed');
    for (const text of ['No dose was released', 'Override…']) await lacks(page, text);

    await find(page, 'Patient', ' p-ada ');
    await see(row(page, 'o-101'), 'Dispensed');
    await see(row(page, 'o-103'), 'Overridden');
    await lacks(page, 'o-104');
    await look(page, 'patient');
    await open(page, 'o-102');
    await act(page, 'Cancel the order', 'replaced');
    await told(page, 'It is cancelled');
    await see(page, 'Cancelled by asha');
    await lacks(page, 'Override…');

    await find(page, 'Patient', 'p-many');
    await see(page, '50 orders at h017');
    await press(page, link(page, 'Older orders'));
    await see(page, '2 orders at h017');
    await find(page, 'Patient', 'Ada Lovelace');
    await see(page, /^Patient must/);
    await find(page, 'Or order id', 'o-none');
    await see(page, 'There is no such order');
    await find(page, 'Hospital', 'h018');
    await see(page, 'takes a token with the reading role');

    await go(page, 'Refusals');
    await see(row(page, 'o-stale'), 'ordered_at is too long ago');
    await lacks(page, 'h018');
    await look(page, 'refusals');

    // This one fails both checks, and Bo has no role but the pharmacist's.
    await press(page, button(page, 'Sign out'));
    await signIn(page, bo);
    await find(page, 'Or order id', 'o-105');
    await act(page, 'Override', 'sepsis');
    for (const text of ['Order o-105~o', 'daily total to 9']) await see(page, text);
    await act(page, 'Override', 'a loading dose');
    for (const text of ['Order o-105~o~o', 'Dispensed', 'interaction and dose limit']) await see(page, text);
  },

  async consent(page, bo) {
    const dialog = page.getByRole('dialog');
    await signIn(page, bo);
    await find(page, 'Or order id', 'o-five');
    await press(page, button(page, 'Override'));
    await see(dialog, 'daily total to 8, and the limit is 4');
    await cue('release another dose');
    await fill(page, 'Why is it', 'sepsis');
    await page.keyboard.press('Enter');
    for (const text of ['Nothing was overridden', 'daily total to 9']) await see(dialog, text);
    await press(page, button(dialog, 'Override, and release'));
    for (const text of ['Order o-five~o', 'Dispensed', /Daily total\s*9/]) await see(page, text);

    await find(page, 'Or order id', 'o-shared');
    await press(page, button(page, 'Override'));
    await see(dialog, 'daily total to 5');
    await cue('let a colleague override it');
    await fill(page, 'Why is it', 'sepsis');
    await page.keyboard.press('Enter');
    await told(page, /first done by operator, so your reason was not kept/);
  },

  async unchecked(page, bo) {
    const dialog = page.getByRole('dialog');
    await signIn(page, bo);
    await find(page, 'Or order id', 'o-five');
    await press(page, button(page, 'Override'));
    await see(dialog, 'daily total to 5');
    await cue('hang another dose');
    await fill(page, 'Why is it', 'sepsis');
    await page.keyboard.press('Enter');
    for (const text of ['cannot be checked again', 'Nothing was overridden']) await see(dialog, text);
    await cue('let the cabinet answer');
    await press(page, button(dialog, 'Override, and release'));
    await see(dialog, 'daily total to 6');
    await press(page, button(dialog, 'Override, and release'));
    for (const text of ['Order o-five~o', 'Dispensed']) await see(page, text);
  },

  async soon(page, asha) {
    const dialog = page.getByRole('dialog');
    const confirm = () => press(page, button(dialog, 'Override, and release'));
    await signIn(page, asha);
    await find(page, 'Or order id', 'o-soon');
    await press(page, button(page, 'Override'));
    for (const text of ['too soon after 1 dose', 'had 4 in a day']) await see(dialog, text);
    await cue('override the other');
    await fill(page, 'Why is it', 'the first was vomited');
    await page.keyboard.press('Enter');
    for (const text of ['This has changed since you opened it', 'too soon after 2 doses', 'had 6 in a day']) await see(dialog, text);
    await cue('hold it');
    await confirm();
    await see(dialog, 'Its prescription is held');
    await cue('resume it');
    await confirm();
    for (const text of ['Order o-soon~o', 'Dispensed']) await see(page, text);
  },

  async lapsed(page, bo) {
    await signIn(page, bo);
    await find(page, 'Or order id', 'o-spent~o');
    await see(page, 'Its one override is used up. If the dose is still needed, it must be ordered again');
    await find(page, 'Or order id', 'o-old');
    await see(page, 'It is too late to override it');
    await lacks(page, 'Override…');
  },

  async aftermath(page, token) {
    const banner = page.locator('#banner');
    await signIn(page, token);
    await find(page, 'Hospital', 'h018');
    await see(page, 'at h018');
    await cue('give up a call to the frozen cabinet');
    await see(banner, 'Cabinet has answered no call since it fell silent');
    await press(page, link(banner, 'Review failures'));
    await see(row(page, 'o-hung'), 'Its call to the cabinet system was not answered in time');
    await open(page, 'o-hung');
    await see(page.getByRole('listitem').filter({ hasText: 'Cabinet' }), 'Given up, with no answer');
    await look(page, 'given-up');
    await go(page, 'Cell');
    await see(page.getByRole('row', { name: /^Cabinet/ }), 'One call at a time');

    await cue('let it answer, and close the incident');
    await banner.getByText('Cabinet').waitFor({ state: 'detached' });
    await press(page, link(banner, 'Review failures'));
    await see(row(page, 'o-hung'), 'Recorded as failed');
    await look(page, 'list-with-incident');
  },

  async retreat(page, bo) {
    const dialog = page.getByRole('dialog');
    await signIn(page, bo);
    await find(page, 'Or order id', 'o-five');
    await press(page, button(page, 'Override'));
    await see(dialog, 'daily total to 5');
    await fill(page, 'Why is it', 'sepsis');
    await cue('freeze a1');
    await page.keyboard.press('Enter');
    await see(dialog, 'Asking the cell');
    assert(await button(dialog, 'Go back').isDisabled());
    await page.keyboard.press('Escape');
    await dialog.waitFor({ state: 'detached' });
    await cue('thaw a1');

    // Had the first been sent, this reason would not be kept.
    await act(page, 'Override', 'on second thoughts');
    for (const text of ['Order o-five~o', 'Dispensed', 'on second thoughts']) await see(page, text);
  },

  async cancellation(page, asha, bo) {
    await signIn(page, asha);
    await cue('hang the cabinets');
    await see(page.getByRole('row', { name: /Cabinet\/denver/ }), '1 call');
    await go(page, 'Calls in doubt 2'); // The third is another hospital's.
    await see(page.getByRole('article'), 'cabinet/boston');
    await see(page.getByRole('article'), /1 order waiting behind it: o-behind/);
    await look(page, 'doubts');
    await press(page, link(page, 'o-behind'));
    // A hung cabinet passes no challenge, so that is what first held it up.
    await see(page, /it waited for the cabinet system, which was away/);
    await see(page, 'It has had to wait for the cabinet system');
    await look(page, 'held-up');
    await act(page, 'Cancel the order', hostile);
    await told(page, 'No dose was released for this order, and none will be');
    for (const text of [/^Cancelled$/, hostile]) await see(page, text);

    await press(page, button(page, 'Sign out'));
    await signIn(page, bo);
    await find(page, 'Or order id', 'o-first');
    await see(page, 'Order o-first');
    await see(page, 'takes a token with the reading role');
    await find(page, 'Or order id', 'o-void');
    await act(page, 'Cancel the order', 'discontinued');
    await told(page, 'It may be too late');
    await see(page, 'A cancellation was sent by bo');

    await find(page, 'Or order id', 'o-late');
    await press(page, button(page, 'Cancel the order'));
    await cue('restart the cabinets');
    await fill(page, 'Why is it', 'discontinued');
    await page.keyboard.press('Enter');
    await see(page.getByRole('dialog'), 'It is too late');
    await page.keyboard.press('Enter'); // A second press must not dismiss that.
    await told(page, 'It is too late to cancel: the dose was released');
    await find(page, 'Or order id', 'o-void');
    await see(page, /Cancelled by bo.*No dose was released/);
  },

  async prescription(page, asha, bo) {
    const state = page.locator('#state');
    await signIn(page, asha);
    await find(page, 'Or order id', 'o-first');
    await see(page, /Taken by\s*N\. Okafor/);
    await press(page, link(page, 'rx-1'));
    for (const text of ['Prescription rx-1', 'Every 6 hours, or up to 90 minutes sooner', '1 of 4']) await see(page, text);
    await see(state, 'Active');
    await look(page, 'prescription');

    await act(page, 'Hold', hostile);
    await told(page, 'No dose leaves until it is resumed');
    await see(state, 'Held');
    await see(page, hostile);
    await cue('ask for a dose in vain');
    await press(page, button(page, 'Resume'));
    await cue('hold it again');
    await fill(page, 'Why is it', 'eating again');
    await page.keyboard.press('Enter');
    await told(page, 'It was not resumed');
    await see(page, 'a low count');
    await act(page, 'Resume', 'the count is normal');
    await told(page, 'It is resumed');
    await see(state, 'Active');

    await press(page, link(page, 'The patient\'s orders'));
    await see(row(page, 'o-held'), 'Its prescription is held');
    await cue('take a dose too soon');
    await find(page, 'Or order id', 'o-soon');
    await act(page, 'Override', 'the first was vomited');
    for (const text of ['Order o-soon~o', 'Dispensed']) await see(page, text);

    const seek = async (id) => {
      await go(page, 'Prescriptions');
      await fill(page, 'Prescription id', id);
      await page.keyboard.press('Enter');
    };
    await seek('rx-none');
    await see(page, 'There is no such prescription');
    await seek(' rx-1 ');
    await see(page, '2 of 4');
    await cue('hang a dose of another');
    await seek('rx-2');
    await act(page, 'Stop', 'a rash');
    await told(page, 'one dose may yet leave');
    await see(state, 'Stopped, with a call out');
    await look(page, 'prescription-unsettled');
    await cue('let the cabinet answer');
    await see(state, /^Stopped$/);
    await lacks(page, 'Resume…');

    await press(page, button(page, 'Sign out'));
    await signIn(page, bo);
    await see(page, 'takes a token with the reading role');
  },

  async patients(page, asha) {
    await signIn(page, asha);
    await go(page, 'Patients');
    await fill(page, 'Patient id', 'p-new');
    await page.keyboard.press('Enter');
    for (const text of ['no other id', 'v-17', 'None counts']) await see(page, text);
    await fill(page, 'Another id', 'p-gone');
    await page.keyboard.press('Enter');
    await see(page, 'p-gone was discharged on');
    await press(page, button(page, 'Go back'));
    await page.getByLabel('Another id').clear();
    await fill(page, 'Another id', 'p-ada');
    await page.keyboard.press('Enter');
    await fill(page, 'Why are they', hostile);
    await page.keyboard.press('Enter');
    await told(page, 'They are linked');
    await see(row(page, 'p-ada'), hostile);
    await see(row(page, 'o-first'), 'd0003');
    await lacks(page, 'A link has brought');
    await look(page, 'linked');
    await press(page, button(page, 'Unlink'));
    await fill(page, 'Why are they', 'twins');
    await page.keyboard.press('Enter');
    await told(page, 'They are unlinked');
    for (const text of ['no other id', 'None counts']) await see(page, text);

    await go(page, 'Ledger');
    await press(page, button(page, 'Show'));
    await see(row(page, 'o-first'), 'Released 2');
    await see(row(page, 'seen~m'), /Wasted 1 of o-first.*seen by M\. Reyes/s);
    await look(page, 'ledger');
    await open(page, 'unseen~m');
    for (const text of ['Unwitnessed waste', 'The dose still counts', /Movement\s*Wasted at/]) await see(page, text);
    await look(page, 'movement');
  },

  async behind(page, token) {
    await signIn(page, token);
    await go(page, 'Calls in doubt 1');
    await see(page.getByRole('article'), /1 order waiting behind it: o-behind/);
    await press(page, link(page, 'o-behind'));
    await see(page, /waited behind order o-void.*which had a call in doubt/);
    await see(page, 'It has had to wait behind order o-void');
  },

  async outage(page, asha) {
    const banner = page.locator('#banner');
    await signIn(page, asha);
    await cue('lose the cabinets and a5');
    for (const text of ['Cabinet/boston is out of reach', 'Orders have failed']) await see(banner, text);
    await see(page, 'Not heard');
    await look(page, 'cell-failing');
    await go(page, 'Refusals');
    await see(page, 'No answer came from a5,');
    await press(page, link(banner, 'Review failures'));
    await see(row(page, 'o-201'), 'The cabinet system was out of reach');
    await look(page, 'failures');
    await open(page, 'o-201');
    await see(page, 'it waited for the cabinet system, which was away');

    await cue('lose a1');
    await see(banner, /a1 has not answered since.*Try this page at a2, a3, a4\./);
    await look(page, 'replica-lost');
    await press(page, link(banner, 'a3'));
    await signIn(page, asha);
    for (const text of ['Order o-201', 'it must be ordered again']) await see(page, text);
  },
});
