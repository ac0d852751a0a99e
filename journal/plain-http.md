# Plain HTTP
