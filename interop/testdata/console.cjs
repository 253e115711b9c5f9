// The scenes of console_test.go and console_any_test.go.
const assert = require('node:assert/strict');
const { button, fill, link, look, play, press, see, signIn, url } = require('./browser.cjs');

const doubts = (page) => press(page, link(page, /^Calls in doubt/));

play({
  async resolve(page, token) {
    await signIn(page, 'not-a-token');
    await see(page, 'That token is not valid');
    await signIn(page, token);
    for (const text of ['Zone z1', 'Zone z3', 'Leader', /shim-formulary holds epoch \d/]) await see(page, text);

    await doubts(page);
    const card = page.getByRole('article').filter({ hasText: 'o-released' });
    for (const text of ['p-ada', 'd0003', 'c-ward7', '1 order waiting behind it: o-behind']) await see(card, text);
    await press(page, button(card, 'Resolve'));
    await press(page, page.getByLabel('It released the dose'), 'Space');
    await fill(page, 'Stock left', '99998');
    await look(page, 'dialog-resolve');
    await fill(page, 'How do you know?', '<b>counted</b> the bin');
    await page.keyboard.press('Enter');
    await see(page, 'This cannot be undone');
    await page.keyboard.press('Enter'); // A second Enter goes back, and records nothing.
    await press(page, button(page, 'Review'));
    await press(page, button(page, 'Record this finding'));
    for (const text of ['Dispensed', 'answered by hand', '<b>counted</b> the bin', 'entry: 1']) await see(page, text);

    await doubts(page);
    await press(page, button(page, 'order o-unheard'));
    await page.keyboard.press('ArrowDown');
    await page.keyboard.press('ArrowDown');
    await fill(page, 'How do you know?', 'restarted, and not in its log');
    for (const attestation of ['I saw this call in doubt first', 'was restarted', 'this call is not in it']) {
      await press(page, button(page, 'Review'));
      assert.equal(await page.getByText('This cannot be undone').count(), 0, `it went on without "${attestation}"`);
      await press(page, page.getByLabel(attestation), 'Space');
    }
    await press(page, button(page, 'Review'));
    await see(page, 'the dose is released twice');
    await press(page, button(page, 'Send the call again'));
    for (const text of ['Dispensed', '1 earlier attempt never happened']) await see(page, text);

    await doubts(page);
    await see(page, 'No call is in doubt');
  },

  async incident(page, token) {
    await signIn(page, token);
    await press(page, page.getByRole('link', { name: 'Incidents 1' }));
    const card = page.getByRole('article');
    for (const text of ['p-ada', 'Extra dose', 'asha recorded', 'the bin looked empty', 'released: true']) await see(card, text);
    await look(page, 'incident');
    await press(page, button(card, 'Close'));
    await fill(page, 'What was done about it?', 'told the ward');
    await page.keyboard.press('Enter');
    await see(page, 'No incident is open');
  },

  // The cabinet has released the dose and lost its reply, and the order's deadline passes while the dialog is open.
  async tooLate(page, token) {
    const post = (path, data) => page.request.post(`${url}/v1/${path}`, { headers: { Authorization: `Bearer ${token}` }, data });
    await signIn(page, token);
    await doubts(page);
    await press(page, button(page, 'Resolve'));
    await page.getByLabel('It was never performed').check();
    for (const box of await page.getByRole('checkbox').all()) await box.check();
    await fill(page, 'How do you know?', 'the bin looked full');
    await press(page, button(page, 'Review'));
    await see(page.getByRole('dialog'), 'it must be ordered again');
    await press(page, button(page, 'Fail the order'));
    await see(page, 'No dose was released');
    await see(page.getByRole('alert'), 'Orders have failed');

    const call = 'a:1:h017:o-late:cabinet:1';
    await post('hospitals/h017/orders/o-late/evidence', { call, replies: [{ released: true, remaining: 99998 }] });
    await see(page, '1 dose left the cabinet');
    assert.equal(await page.getByText('No dose was released').count(), 0);

    await press(page, page.getByRole('link', { name: 'Review incidents' }));
    await press(page, button(page, 'Close'));
    await post('incidents/closures', { call, why: '<b>told</b> the ward' });
    await fill(page, 'What was done about it?', 'told the doctor');
    await page.keyboard.press('Enter');
    await see(page, /closed already.*asha closed it.*<b>told<\/b> the ward/);
  },

  // The ledger loses every reply, so both of a payment's calls to it end up in doubt.
  async payments(page, token) {
    const pay = (id, payer, payee, cents) => page.request.put(`${url}/v1/merchants/m1/payments/${id}`, {
      headers: { Authorization: `Bearer ${token}`, Prefer: 'wait=0' }, data: { payer, payee, cents, made_at: new Date().toISOString() },
    });
    const inItsOwnWords = async (name) => {
      await look(page, name);
      assert.doesNotMatch(await page.innerText('body'), /order|hospital|patient|dose/i);
    };
    await pay('p1', 'ada', 'ben', 250);
    await pay('p2', 'cy', 'dee', 113);
    await pay('p3', 'cy', 'dee', -1);
    await signIn(page, token);
    for (const text of ['Payments in flight', 'shim-ledger']) await see(page, text);
    for (const [call, balance] of [['ledger.debit', -250], ['ledger.credit', 250]]) {
      await doubts(page);
      const card = page.getByRole('article').filter({ hasText: `Was the call ${call} performed?` });
      for (const text of ['Payer', 'ada', '250', 'Merchant', 'm1']) await see(card, text);
      await press(page, button(card, 'Resolve'));
      await press(page, page.getByLabel('It was performed', { exact: true }), 'Space');
      await fill(page, 'How do you know?', 'it is in the books');
      await fill(page, 'Its reply', `{"balance": ${balance}`);
      await press(page, button(page, 'Review'));
      assert.equal(await page.getByText('This cannot be undone').count(), 0, 'it went on with a reply that is not JSON');
      await page.getByLabel('Its reply').fill(`{"balance": ${balance}}`);
      await press(page, button(page, 'Review'));
      await press(page, button(page, 'Record this finding'));
      await see(page, `balance: ${balance}`);
    }
    for (const text of ['Payment p1', 'Paid', 'Payer net', 'answered by hand']) await see(page, text);
    await inItsOwnWords('payment');
    await press(page, link(page, 'Payments'));
    await fill(page, 'Merchant', 'm1');
    await fill(page, 'Payer', 'cy');
    await page.keyboard.press('Enter');
    await see(page, 'The rules turned it down: fraud.');
    await inItsOwnWords('payments');
    await press(page, link(page, 'Refusals'));
    await see(page, 'p3');
    await inItsOwnWords('payment-refusals');
  },

  async cutOff(page, token) {
    await signIn(page, token);
    await see(page.getByRole('alert'), 'cut off from a majority');
    await see(page.getByRole('alert'), 'No other replica serves this browser'); // a2 answers, but is cut off too.
    await see(page, 'Not heard');
    await doubts(page);
    await see(page, 'cannot say which calls are in doubt');
    await page.context().setOffline(true);
    await see(page.getByRole('alert'), 'has not answered since');
  },
});
