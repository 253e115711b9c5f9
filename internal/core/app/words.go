package app

import "strings"

// Say puts the application's own words into a text. It replaces {name}, {tenant}, {task},
// {subject}, {submitter} and {resolver}. {Tenant} gives the word a capital, {TENANT} is all
// in capitals, and the article of "a {task}" is made to fit.
func (d *Definition) Say(text string) string {
	if !strings.Contains(text, "{") { // A door says the reason of each refusal, and a replacer is dear.
		return text
	}
	var pairs []string
	for _, w := range [][2]string{
		{"name", d.Name}, {"tenant", d.Words.Tenant}, {"task", d.Words.Task}, {"subject", d.Words.Subject},
		{"submitter", d.Words.Submitter}, {"resolver", d.Words.Resolver},
	} {
		blank, word := w[0], w[1]
		if strings.IndexAny(word, "aeio") == 0 { // Most words that begin with u, such as user, take "a".
			pairs = append(pairs, " a {"+blank+"}", " an "+word, "\na {"+blank+"}", "\nan "+word, "A {"+blank+"}", "An "+word)
		}
		pairs = append(pairs, "{"+blank+"}", word, "{"+capital(blank)+"}", capital(word), "{"+strings.ToUpper(blank)+"}", strings.ToUpper(word))
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

func capital(word string) string {
	first := min(1, len(word))
	return strings.ToUpper(word[:first]) + word[first:]
}
