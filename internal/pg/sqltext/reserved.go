package sqltext

// IsReserved reports whether a word in lower case can name nothing unless it is quoted or follows a dot, in any version.
func IsReserved(word string) bool { return wordClasses[word] == reservedUse && word != "system_user" }

// IsKeyword reports whether a word in lower case needs quotes to name a table.
func IsKeyword(word string) bool { return wordClasses[word] >= typeOrFunc }

// IsNoName reports whether some version refuses a lower-case word, without quotes, as the name of a table, channel or statement.
func IsNoName(word string) bool { return wordClasses[word] > columnOnly }
