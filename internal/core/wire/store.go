package wire

// StoreQuiz asks a system to name its database. With a name after it, it is a quiz that only that database passes.
const StoreQuiz = "store:"
